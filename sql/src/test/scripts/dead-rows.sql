-- Each INSERT goes to the next partition. HIDE stands for a DELETE of the rows that are there by then.

-- In one partition the last row of a key wins
CREATE TABLE latest (id INTEGER PRIMARY KEY, v TEXT) WITH (partitions = 1)
INSERT INTO latest VALUES (1, 'old'), (2, 'only'), (1, 'newer')
INSERT INTO latest VALUES (1, 'newest'), (3, NULL)
SELECT * FROM latest ORDER BY id
> 1 | newest
> 2 | only
> 3 | null
SELECT v FROM latest WHERE id = 1
> newest

-- A condition on another column must not bring a replaced row back
SELECT count(*) FROM latest WHERE v = 'old'
> 0
SELECT v FROM latest ORDER BY _position LIMIT 1
> only

-- With a version the highest wins, whenever and wherever it was written
CREATE TABLE prices (shop INTEGER, item TEXT, version BIGINT, cents INTEGER, PRIMARY KEY (shop, item)) WITH (partitions = 3, version = 'version')
INSERT INTO prices VALUES (1, 'a', 2, 20), (1, 'b', 1, 5), (2, 'a', 1, 7)
INSERT INTO prices VALUES (1, 'a', 3, 30), (2, 'b', 1, 9)
INSERT INTO prices VALUES (1, 'a', 1, 10), (2, 'a', 2, 8)
SELECT * FROM prices ORDER BY shop, item
> 1 | a | 3 | 30
> 1 | b | 1 | 5
> 2 | a | 2 | 8
> 2 | b | 1 | 9
SELECT shop, sum(cents), count(*) FROM prices GROUP BY shop ORDER BY shop
> 1 | 35 | 2
> 2 | 17 | 2
SELECT count(*) FROM prices WHERE version = 1
> 2
SELECT p.item, l.v FROM prices p JOIN latest l ON l.id = p.shop WHERE cents > 8 ORDER BY ALL
> a | newest
> b | only
EXPLAIN SELECT sum(cents) FROM prices WHERE shop = 1 AND cents > 10
> Coordinator, as a short query
>   or finishes without DuckDB
> input_1: scan of prices, partial aggregate
>   columns: shop, cents
>   prunes by: shop in (1)
>   prunes by: cents >= 11
>   leaves out dead rows, which were replaced or deleted

-- A DELETE of a key's winner leaves no earlier version, and a higher one brings the key back
HIDE prices cents = 30
SELECT item, cents FROM prices WHERE shop = 1
> b | 5
INSERT INTO prices VALUES (1, 'a', 4, 30)
SELECT item, cents FROM prices WHERE shop = 1 ORDER BY item
> a | 30
> b | 5

-- A DELETE takes neither later rows nor those for which its condition is null
CREATE TABLE events (n INTEGER) WITH (partitions = 2)
INSERT INTO events VALUES (1), (2), (NULL)
INSERT INTO events VALUES (2), (3)
HIDE events n >= 2
INSERT INTO events VALUES (2)
SELECT n FROM events ORDER BY n
> 1
> 2
> null
HIDE events n = 1
SELECT count(*), min(n) FROM events
> 2 | 2
