# `load --null` missed a float's exact value

**Found by** an independent tester (a model), on the clients.

**How it showed.** `--null=-3.4028234663852886e+38` left that mark in a Parquet float32 column, as did `-2147483648`. Doubles had the same fault with `-9223372036854775808`.

**Cause.** The option was compared with the float's shortest spelling.

**Fix.** It also matches if it reads as that float and all its digits are the float's. Reading as the float is not enough, since `--null 99999999` would then remove a true 100,000,000.

**Cost.** None in format. A float that could be null is parsed once more.

**Tests.** `FaithfulLoadTest.aFloatMeansNullInEachSpellingOfItsValue`, and the one after it.
