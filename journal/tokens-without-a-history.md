# A client's token must name its history

**Problem.** Tokens of 0.4.0 and earlier name no [history](history-ids.md), so they were judged by their positions alone, and could pass in another cluster whose epochs met theirs.
A cut from before 0.4.0 also lacks its last rows. If a restore lost the start record at which it stood, it was called lost though all its rows might be there.

**Decision.** A client's token without a history gets `INVALID_TOKEN`. Saved cuts are users' data, so `tidewater token adopt` checks one and prints it with this cluster's history and with its last rows. The options were reasoned about.

| Question | Chosen | Instead of |
|---|---|---|
| Where to refuse | Where a token comes in: a statement's request, a wait, `/v1/progress`, and a setting of the PostgreSQL port | In `TokenCheck`. Nodes make such tokens for themselves in eight places, each of which would need the history |
| Who adopts | A node, which can check the positions and name the last rows | The command alone, with the history from a status call. It could not mend a cut from before 0.4.0 |
| A start record that a restore has already lost | Say that nothing can tell, and take the surviving rows on the holder's word (`--surviving-rows`) | Calling it lost, which may be false, or passing it unasked, which may be too. A cut that lost rows and one that did not can have the same bytes |
| A cluster that was never restored | Refused like any other | Passing old tokens there. One of them can come from a copy of this cluster |

**Cost.** The Java client of 0.4.0 drops the history from every token, so its waits and its reads with tokens are refused, and so are those of that release's Kafka sink. Both must be upgraded before the nodes.
Bookmarks hold no tokens. Adopting another cluster's token is its holder's mistake, and is caught only if its table or positions are not here.

**Found on the way.** An acknowledgment named no history if its batch was from a restored backup of 0.2.0, and the benchmark built its own tokens without one. Both would have been refused.

**Test.** `RestoredCutTest`, whose two expected failures now test the right result. Tests that built tokens by hand, or kept a release's, adopt them first.
