# A materialized view kept the pieces of another translation

**Found by** an independent tester (a model), on upgrades.

**How it showed.** After an upgrade, a view of the PostgreSQL port that grouped by `doc::json ->> 'rate'` had both `0.3` and `0.30`. With corrections, a sum of 650 read -350.

**Cause.** Each build translates a view's text itself, and this one had changed some meanings. The pieces' name did not depend on that.

**Fix.** The name includes `Translator.EDITION` for views in that dialect. Requests between nodes carry the name, so two builds never share pieces, and a read scans the rows for which its own are missing. A checksum of the translated SQL would rebuild fewer views, but the name is needed where nothing may block on the engine.

**Cost.** Every such view is built again once. While two builds run together, its reads scan more and its stage may stand still.

**Test.** `TranslationTest.storedViewsCompileAndHavePiecesOfTheirOwnTranslation`, which also freezes some translations beside their edition.
