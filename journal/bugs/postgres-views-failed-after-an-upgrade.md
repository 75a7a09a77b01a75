# Stored PostgreSQL views failed during and after an upgrade

**Found by** an independent tester (a model), on earlier fixes, and a developer (a model) in a rolling upgrade.

**How it showed.** A view failed if a document repeated the key that it read, if it made text of an array's quotient, or if it multiplied three intervals' seconds. While both builds ran, `->>` failed on an upgraded node.

**Cause.** Refusals at run time did not spare stored views. An interval's seconds had become a DECIMAL, which has no room for their cube. Translations called a new function, which the older nodes that ran them lacked.

**Fix.** `->` and `->>` take a repeated key's last value, as PostgreSQL does. In a view, text may differ in its last zeros, and such a cube is carried in a DOUBLE. Translations use only functions of the last release. A first fix read the JSON in a new function, and the rolling upgrade showed that.

**Cost.** The SQL for a chain of `->` doubles with each key. A view's cube has only 16 digits, as in the last release.

**Test.** The views at the end of `postgres_clauses.sql` and `postgres_dialect.sql`. `TranslationTest` freezes the translations, and checks their functions.
