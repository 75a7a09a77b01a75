# The Python producer changed strings beside a list, and values for a JSON column

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** One list in a DataFrame's column gave every string of that column JSON's quotes, also in a TEXT column. In a JSON column, a map below the top became a list of pairs, a `Decimal` became a string, and objects in a NumPy array gained each other's fields.
A second tester found that the strings of an Arrow union got quotes too, and that a list went into a BLOB as the text of its JSON.

**Cause.** The client chose a column's encoding by what its other cells held, without knowing the table's type.

**Fix.** A column that has both nested values and strings is refused, since a string means one thing in TEXT and another in JSON. Maps become objects by their Arrow type, at any depth, and a key that occurs twice is refused. NumPy's arrays count as lists. A union's strings are refused, and so are nested values for a BLOB.
A `Decimal` is sent as a number, unless its column is text. The producer asks for the columns again before it relies on that.

**Cost.** A write that has a `Decimal` for a TEXT column takes one more request. A frame that mixes strings and dicts for a JSON column is refused, where 0.6.0 stored the strings as JSON's strings.

**Test.** The three tests `test_python_...` in `python/tests/test_json.py`. All failed on the old code.
