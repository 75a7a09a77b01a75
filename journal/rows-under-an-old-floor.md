# Rows that 0.2.0 hid in its log show for a moment after an upgrade

An independent tester (a model) saw 21 such rows. A developer (a model) repeated it: a row older than the table's floor was written to 0.2.0 while the store was down, and all
nodes were upgraded. The table, a view and a search all showed the row, and all had dropped it 6 s later, with the next floor. A cut from before the upgrade gave its old answer.

0.2.0 hid every row below its floor, even one that arrived later. Since 0.3.0 a floor applies only up to a position, and a late row is read until retention removes it. An old floor
gets the durable end as that position. So these rows were acknowledged and never removed, and the new rule shows them, as the changelog says.

Nothing was changed. The old floor could be stretched to the end of its epoch, but that misses rows after a failover, and floors never reach beyond the durable end anywhere else.
