# Patterns, times and names that differed from PostgreSQL's

The manual listed five differences that gave other values in silence. Each is now equal or refused, and compared with PostgreSQL 18.

## Regular expressions

RE2 takes the first match that backtracking would find, and PostgreSQL the longest. The old check refused only an alternative that began a later one.
It missed `a|.b`, `.*(abc|b)`, and patterns without any alternative, such as `a?(ab)?` and `.*?(\d+)`.

| Option | Verdict |
|---|---|
| Refuse all that are not deterministic | Would refuse `(.*)_(\d+)` and most usual ones |
| Match in Java, with RE2/J's longest mode | Not built. Its groups still follow Perl's rule, and each row would leave DuckDB |
| More rules about the text | Each counterexample needed another |
| **Run the pattern's automaton on all texts at once** | Chosen. The threads that RE2 drops run on, and if one matches later, the pattern is refused |

Groups get the same test for each stretch that PostgreSQL sizes by itself. Of 6,000 random patterns, one was answered wrongly: it repeated a group that
can be empty, where each engine has a rule of its own. Those are refused too.

## Times

A seventh place is rounded wherever the port already respelled a time's words, and in COPY. The first version rounded before it read `PM`, so
`11:59:59.9999999 PM` became noon. A word after a date or a time must be a known zone.

## Names

DuckDB's parser forgets quotes. So the port first puts a bare word in lower case if the statement also quotes it with a capital, and the tree's spelling is then exact.
Refusing every such pair would refuse `name AS "Name"`, which reporting tools write all the time. A name is refused only if DuckDB would pass over
the column that it spells. A subquery's repeated labels get names of their own inside, and a star gives the labels back.
