# An idle detour kept its relay

**Found by** a developer (a model), reading the detours. It was not run on real nodes.

**How it showed.** A call long after a link was mended would still go through the old relay, and wait for it if that had frozen since.

**Cause.** A way was checked only when a call used it, and that call did not wait for the result.

**Fix.** A detour is probed each second until the direct link works, or no relay does. Dropping an idle relay instead would have failed every rare call on a link that stays broken.

**Cost.** Up to four probes every two seconds for each broken link, also while nothing uses it.

**Test.** `DetoursTest.anIdleDetourGoesOnLookingForTheDirectLink`.
