# Rows that are written during an ERASE

An independent tester (a model) wrote ever lower versions of one key, read after each, and erased the key every 3 s. Six rows that a read had shown as replaced became live. There were no faults.

An ERASE takes the rows of a fresh cut, which it chooses as it starts (`Deletes.survey`). It comes in force later, once those rows are durable.
A lower version that arrives in between loses to the old one at first. It lies beyond the cut, so it stays, and then has no rival.

This was judged, from the code, to be what [the manual](../docs/corrections.md#erase) promises. Later rows stay, and erased rows go as if they had never been written, so they replace nothing.
The cut of the earlier read has an erased row, so it expires and gives no second answer. The same write, sent just after the ERASE, would be live too.

So an ERASE is not one instant among concurrent writes. To leave nothing of a key, stop its writers first. Taking those rows too would need leaders to hold back writes while an ERASE runs,
which for retention [costs writes in an outage](bugs/a-due-floor-refuses-late-rows-in-an-outage.md).

This judgment was later reversed: it is [a bug, and is fixed](bugs/a-row-replaced-during-an-erase-became-live.md).
