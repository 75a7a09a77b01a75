# The branches for feature level 5 are still there

**Problem.** About fifteen branches keep a cluster running at level 5, the preview's. They were to go, while every release's data still opens. That is not done.

| Option, all only reasoned about | Why not |
|---|---|
| Read level 5 as 6, as the formats before 5 are read as 5 | Those releases could not greet a later node, so all had stopped. A preview's node can run beside this build, and would be sent level 6's messages without any raise having shut it out |
| Refuse to start at level 5, and name the raise | The data would then open only through 0.5.0 |
| Serve nothing until the controller has raised the level to 6 by itself | The plan. But the raise needs the store and a registration of every member, an earlier leader must not give such a node replicas, and it all happens within a [cold start](cold-start.md), which was being rewritten at the same time |

`ConversionTest`, `DeleteConditionsTest` and `ManyDeletesTest` also make their old DELETEs by running at level 5. They need recorded folders first.
