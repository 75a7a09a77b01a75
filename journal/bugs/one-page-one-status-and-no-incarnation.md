# Three answers of the store and the disk that were trusted too far

| Bug | Fix | Test |
|---|---|---|
| `erased` judged a purge by one page of a listing. S3 may end a page at `pointer`, before `published/` and `state/` | It also lists what follows the pointer. Every other listing reads to the end, or only asks whether a first key exists | `LakeScrubbingTest` |
| KMS and STS throttle with the status 400, which counted as a lasting refusal, so one such answer failed a backup | The error code decides, by the SDK's list and `KMS.ThrottlingException` | `StoreClientTest.throttlingIsKnownByItsCodeWhateverItsStatus` |
| A catalog version that a release before 0.4.0 saved names no incarnation, and was used after a restore, which may have lost its rows | It is used only in the first incarnation. In a later one, the node needs the store or another node once | `SavedVersionTest` |

Independent testers (models) showed the second, and found the first by reading. A developer (a model) found the third by reading.
