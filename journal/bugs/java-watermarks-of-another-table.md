# Java's `Table.watermarks()` answered for another table

**Found by** an independent tester (a model), on the clients.

**How it showed.** After a rebuilt table took the name, a program's producer went on writing to the old table, but its watermarks were the new one's. With the store down they called a row durable that was not.

**Cause.** The request named the table, where every other call of `Table` gives its ID.

**Fix.** The request has the ID too. Python's `watermarks` takes a name, and so rightly follows it.

**Cost.** None. A Java client before 0.4.0 still asks by name.

**Test.** `SwappedTableTest`.
