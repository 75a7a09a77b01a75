# `load --create` made numbers of the codes `12E3` and `+49`

**Found by** an independent tester (a model), on the clients and connectors, as a lead.

**How it showed.** A column of part numbers or dialling codes became a DOUBLE, and held 12000.0 or 49.0.

**Cause.** Both are spellings of a number. The guess knew a plus as a code only before seven digits, and a type could have only one doubtful spelling.

**Fix.** A type has several, and each is settled apart. `12E3` is a number if another value of its column has a fraction or a signed exponent; `+49` if another has a fraction or a minus.
Otherwise the new column is TEXT. Existing columns are read as before.

**Cost.** A new column of nothing but whole numbers, some written `1e5` or `+5`, is now TEXT, which loses nothing and can be cast.

**Test.** Two rows of `FaithfulLoadTest.csvIsReadAsItIsMeant`.
