# Naming classes as the field does

**Problem.** An independent reading found the architecture clear and the vocabulary below it private. Nobody searches for `Hearsay`, `Lobby`
or `Doorway`. It counted 55 class names that occurred twice or more: `Feed` was the controller's buffer of changes, a partition's replication
stream, a hub's work and an input of the engine. *Shelf* and *loan* each had two meanings. Comments used such words without defining them.

**The change** renames 362 top-level classes, with their tests and variables, and the members that carried the same words. Of the main sources' top-level classes,
only the client's `Query` and the SQL tree's still share a name. About 360 comments were rewritten, and the larger packages define their terms in `package-info.java`.
Earlier journal entries keep the old words, so use the tables below to read them.

## How

| Option | Outcome |
|---|---|
| Replace words in the text | Not tried for code: `Load`, `Table` and `Snapshot` each meant several things, some of them stored. It served for a few words in comments and docs, one module at a time, with the results read |
| **Rename by the compiler's own resolution** | Chosen. javac's tree API lists each use of each symbol, 406,000 in all, and a map says which symbols change. A run takes 30 s, so it was run again on newer code instead of being merged |
| Rename stored components too, and pin their old names with annotations | Not tried. It gives one thing two names, and risks a frozen format for a handful of words |

A renamed variable can compile and yet hide a field. So the uses were listed again afterwards, and each had to be bound to the same declaration as before. All were.
Record components travel by name, so each one that a rule would have changed was checked first. That kept `loans` and `news` in four records, which following the
variables' types alone would have renamed. `FormatsTest` passes with its files untouched, and all 114 planted bugs still fit and compile.

**What went wrong.**

- The compiler does not see names in strings. A test's proxy chose by the method name `"prepareFounding"`, and only a search for every old name found it.
- Guessing a class in the docs from the page's module was wrong twice: `Spelling` in the page on planning was the server's, and `Link` in the page on simulation was not the fan-out's.
- `Trades` first became `PartitionSwaps`, but the balancer already calls the move of one replica a swap.

## Words

| Was | Is |
|---|---|
| Shelf, to shelve (log) | Producer page, to spill |
| Shelf (manifests) | Group |
| Loan (lake) | Reader lease |
| Loan (views and indexes) | Handoff |
| Ledger | The controller's metadata, or a replica's partition state |
| Errand | `RoutedCall` to leaders, or a mirror's `ForwardedRead` |
| Witness, testimony | `RecoveryResponder`, the store's rollback detector, or the read of a store's probe |
| Parcel | `BufferedPage`, `RowChunk`, `RelayedCall` or `MessageBuilder` |
| Trip | The first round of a batch of reads |
| Twin | A cache's standby, or a shard's second owner |
| Topic (mirrors) | Encoded subject. A topic is only Kafka's |
| Founding | Bootstrap |
| Surroundings, tools | Environment, dependencies |

**Kept, because they are stored, sent or shown:** the kinds of `Command` and `Edit`, `StateDelta.ledger`, `ManifestRef.shelf`, the components and the object
named `loans`, the components named `news`, the record's `places`, the lane `TRIPS`, the wait `TRIP`, and the texts of errors and threads. *Seal*, *cut*, *piece*, *mirror*,
*hub*, *vouch* and *trickle* are defined in the docs. Nested classes may still share a name, since their outer class tells them apart.

`Replica` stays one file of over 600 lines: its methods all keep one invariant between `durable`, `committed` and the index, under one lock.

## Classes

| Package | Old → new |
|---|---|
| `bench` | `Latency` → `LatencyRecorder`, `Run` → `BenchRun`, `Source` → `BatchSource` |
| `bench.check` | `Ledger` → `WriteLedger`, `Verdict` → `AuditVerdict` |
| `bench.history` | `Scans` → `HistoryScans`, `Totals` → `HistoryTotals` |
| `bench.peak` | `Read` → `PeakRead` |
| `bench.workload` | `Resize` → `WorkloadResize` |
| `check` | `Run` → `CheckRun` |
| `check.client` | `Http` → `HttpCalls` |
| `check.fault` | `Network` → `NetworkFaults` |
| `check.history` | `History` → `RecordedHistory`, `Level` → `AckLevel`, `Reading` → `ObservedRead` |
| `check.load` | `Schema` → `CheckSchema`, `Session` → `CheckSession`, `Workload` → `CheckWorkload` |
| `check.rule` | `Floors` → `ObservedFloors` |
| `cli.api` | `Health` → `HealthResponse` |
| `cli.backup` | `Selection` → `BackupContents` |
| `cli.load` | `CheckedFile` → `ValidatedFile`, `Earlier` → `EarlierLoad`, `Records` → `RecordReader`, `Rehearsal` → `DryRun`, `Row` → `FileRow`, `Totals` → `TotalRowDetector`, `Trail` → `PrefixDigest`, `Trial` → `TypeTrial` |
| `cli.local` | `Plan` → `ClusterSpec`, `Roster` → `ProcessList` |
| `client` | `Allowance` → `InFlightLimit`, `Doubts` → `UnknownOutcomes`, `Hold` → `ProducerClaim`, `Step` → `SendStep` |
| `columns.filter` | `Contest` → `TopNThreshold`, `Top` → `TopN` |
| `columns.parquet` | `FileSurvey` → `FileStatistics`, `Filing` → `DayPartitioner`, `Layout` → `RowGroupLayout`, `Outputs` → `OutputFiles`, `Packing` → `BitPacking`, `Plain` → `PlainEncoding`, `Staging` → `SortStaging`, `Storage` → `PhysicalType` |
| `columns.vector` | `Extent` → `ValueRange`, `Values` → `ColumnValues` |
| `control` | `Acquaintances` → `StandbyConnections`, `OwnStore` → `StoreIdentityMonitor`, `RaiseCalls` → `PendingIncarnationCalls` |
| `control.leader` | `Admissions` → `NodeRegistrations`, `Capacity` → `ClusterCapacity`, `Contact` → `NodeSession`, `Dispatch` → `StateDistributor`, `Edits` → `DefinitionEdits`, `Leases` → `LeaseManager`, `Operations` → `OperatorCommands`, `Outcasts` → `PartitionedNodes`, `Outliers` → `SlowNodeDetector`, `Rehearsal` → `FailoverWarmUp`, `Requests` → `PendingRequests`, `Roster` → `HeartbeatManager`, `Succession` → `NodeIdTakeover`, `Suspicions` → `BrokenLinkDetector`, `Timing` → `ControllerTimeouts` |
| `control.link` | `Announcer` → `StateNotifier`, `Attempts` → `RequestAttempts`, `Hearsay` → `StatePoller`, `Lease` → `NodeLease`, `StoreRenewal` → `StoreLeaseRenewer` |
| `control.plan` | `Cpu` → `CpuLoad`, `Crew` → `LogNodeSelector`, `Health` → `ObservedHealth`, `Homes` → `TargetPlacement`, `Load` → `LeaderLoad`, `Nodes` → `NodeEligibility`, `Planner` → `PlacementPlanner`, `Ramp` → `SlowStart`, `Rota` → `DutyPlanner`, `Trades` → `PartitionTrades`, `Usage` → `NodeUtilization` |
| `control.protocol` | `Answer` → `VoterResponse`, `Patience` → `AdaptiveTimeout`, `Report` → `SyncReport` |
| `control.raft` | `CheckedFile` → `ChecksummedFile`, `LeaderWatch` → `LeaderFailureDetector`, `Machine` → `ControlStateMachine`, `Snapshots` → `RaftSnapshots`, `Standing` → `VoterStatus` |
| `control.state` | `Change` → `StateDelta`, `Draft` → `StateDraft`, `Feed` → `DeltaBuffer`, `Identity` → `ClusterIdentity`, `Ledger` → `ControllerMetadata` |
| `control.store` | `Founding` → `ClusterBootstrap`, `Joining` → `JoinCheck`, `LastRaise` → `PendingIncarnation`, `Place` → `ListenerIdentity` |
| `core.protocol` | `Fields` → `WireFields` |
| `core.wire` | `Arrival` → `ReadStallTimer`, `Doorway` → `ConnectionLimiter`, `Progress` → `ReadProgress`, `Receipts` → `ReadKeepAlive`, `Rounds` → `RoundSchedule` |
| `cuts` | `Isolation` → `IsolationDetector`, `LeaderFigures` → `LeaderWatermarks`, `Silence` → `SilentPartitions`, `TableMemory` → `TableCutState` |
| `cuts.route` | `Round` → `LeaderRound`, `Tables` → `TableLookup` |
| `derived.build` | `Backlog` → `CatchUpRanges`, `Borrower` → `HandoffPoller`, `Chain` → `UnsavedChain`, `Failures` → `PartitionBackoff`, `History` → `HistoricalRows`, `Keeper` → `PieceMaintenance`, `Loan` → `Handoff`, `Marks` → `StepTargets`, `Prover` → `SurvivalChecker`, `WholeBatches` → `BatchAlignedWatermark` |
| `derived.node` | `Neighbours` → `StageDependencies`, `Workers` → `StageThreads` |
| `derived.piece` | `Bounds` → `RowBounds`, `Expiry` → `PieceExpiry`, `Finder` → `PieceFinder`, `Picker` → `RowCopier`, `Selection` → `PieceSelection`, `Sieve` → `RangeFilter`, `Slabs` → `SlabAllocator` |
| `derived.read` | `Cover` → `TailCover`, `Shares` → `PieceReadDispatcher` |
| `derived.resolved` | `Boundary` → `ResolvedBoundary`, `Budget` → `ResolverBudget`, `Deaths` → `DeadRowFinder`, `Gap` → `UnresolvedRange`, `Stepper` → `StepResolver`, `Subtraction` → `DeadRowSubtraction`, `Times` → `TimeRange`, `Unlisted` → `UnlistedRows`, `Upkeep` → `ResolverMaintenance` |
| `derived.search` | `Inversion` → `HeapIndex`, `Nearness` → `EditDistance`, `SplitWriter` → `IndexSegmentWriter`, `Split` → `IndexSegment`, `Words` → `WordTokenizer` |
| `derived.store` | `Collector` → `PieceCollector`, `Listing` → `StageObjects`, `Manifests` → `ManifestStore`, `Owners` → `PieceOwners`, `Sweeper` → `DroppedStageSweeper` |
| `derived.view` | `Slices` → `KeySlices`, `Totals` → `PartialTotals` |
| `kafka` | `Fields` → `RecordFields`, `Values` → `ConnectValues` |
| `lake.catalog` | `History` → `VersionHistory`, `Incarnation` → `CatalogIncarnation`, `News` → `VersionDelta`, `Planners` → `ManifestPlanners`, `SeenRecords` → `CommitHighWaterMark` |
| `lake.commit` | `Announcements` → `AnnouncedSeals`, `Change` → `TableUpdate`, `History` → `VersionRetention`, `Lender` → `ReaderLeaseStore`, `Retired` → `RetiredObject`, `Witnesses` → `StoreRollbackDetector` |
| `lake.format` | `Bounds` → `FileBounds`, `Damage` → `CorruptObjects`, `Keys` → `ObjectKeys`, `Loans` → `ReaderLeases`, `Snapshot` → `IcebergSnapshot`, `StateFolder` → `StateMerger` |
| `lake.seal` | `UploadTurns` → `UploadLimiter` |
| `lake.upkeep` | `Backfill` → `BackfillMergePolicy`, `Clocks` → `ClusterClock`, `Collector` → `GarbageCollector`, `FloorPace` → `FloorBackoff`, `Janitor` → `DroppedTableCleaner`, `MergePolicy` → `FileMergePolicy`, `PinSurvey` → `PinPoller`, `Setbacks` → `MergeBackoff`, `Sweeper` → `OrphanFileSweeper`, `Upkeep` → `TableMaintenance` |
| `log` | `HeardVersion` → `PeerStateVersion`, `NodeSurroundings` → `NodeLogEnvironment` |
| `log.protocol` | `Admission` → `WriteAdmission`, `Call` → `PendingCall`, `Demand` → `BacklogDemand`, `DurableSpread` → `DurableQuorum`, `Feed` → `PartitionStream`, `Item` → `PartitionMessage`, `Limits` → `LogLimits`, `Load` → `LogLoad`, `Lobby` → `RecoveryWriteQueue`, `Local` → `LogContext`, `Partition` → `LocalPartition`, `Partitions` → `LocalPartitions`, `Proofs` → `LeaderPositionProver`, `Senders` → `PeerRunTracker`, `Surroundings` → `LogEnvironment`, `Table` → `LocalTable`, `Tails` → `FollowerTailSync`, `Timing` → `LogTiming`, `Transfer` → `SnapshotTransfer`, `Upstream` → `FollowerSession`, `Usage` → `BacklogUsage`, `Vouching` → `FollowerVouching`, `Waiter` → `CommitWaiter`, `Witness` → `RecoveryResponder` |
| `log.replica` | `Backlog` → `LogBacklog`, `Lease` → `LeaderLease`, `Ledger` → `MutablePartitionState`, `Producer` → `ProducerStateEntry`, `Producers` → `ProducerStateManager`, `ShelfCopy` → `ProducerPageCopy`, `Shelf` → `ProducerPage`, `Shelves` → `ProducerPages`, `Snapshot` → `ReplicaSnapshot` |
| `log.wal` | `Block` → `WalBlock` |
| `objects.cache` | `Fetcher` → `BlockFetcher`, `Twins` → `CacheReplicator` |
| `objects.policy` | `Copies` → `HedgedAttempts` |
| `objects.s3` | `FilePart` → `UploadPart`, `Habits` → `StoreQuirks` |
| `peers.fanout` | `Answerer` → `FanoutServer`, `Gathering` → `ReplyBatcher`, `Link` → `FanoutLink`, `Links` → `FanoutLinks`, `Traffic` → `FanoutMetrics`, `Tree` → `RelayTree` |
| `reads.mirror` | `Builder` → `MirrorBuilder`, `Changes` → `MirrorCopySource`, `Copy` → `MirrorCopier`, `Cursor` → `PullCursor`, `Demand` → `MirrorDemand`, `Errands` → `ReadForwarder`, `Feed` → `HubFeed`, `Found` → `LookupResult`, `Handover` → `MirrorHandover`, `Holding` → `MirrorMemory`, `Loader` → `MirrorLoader`, `Loads` → `LoadRunner`, `Owners` → `MirrorOwners`, `Proof` → `PullLimit`, `Rounds` → `PullRounds`, `Sources` → `MirrorDependencies`, `Ticks` → `TickBatcher`, `Topic` → `EncodedSubject`, `Trickle` → `FallbackLimiter`, `Wanted` → `LookupKeys` |
| `reads.rows` | `Extractor` → `EntryExtractor`, `Merging` → `PartialRowMerger` |
| `reads.statement` | `Shape` → `MirrorStatement` |
| `scan` | `Wait` → `QueryWait` |
| `scan.coordinator` | `Course` → `ScanProgress`, `Wave` → `TaskGroup` |
| `scan.engine` | `Attempt` → `EngineAttempt`, `Carriers` → `CarrierTypes`, `Delivery` → `OutputBuffer`, `Feed` → `InputFeed`, `GivenRows` → `DeliveredRows`, `Holdback` → `RetryBuffer`, `Loss` → `EngineFailure`, `Parameters` → `ParameterRow`, `Parcel` → `BufferedPage`, `Statement` → `EngineStatement`, `Supervisor` → `EngineSupervisor`, `Suspects` → `CrashQuarantine` |
| `scan.engine.duck` | `Call` → `EngineCall`, `Garbage` → `GcTrigger`, `Prepared` → `DuckStatement`, `Session` → `DuckSession` |
| `scan.engine.wire` | `Portion` → `InputChunk`, `Reply` → `EngineReply`, `Request` → `EngineRequest` |
| `scan.task` | `Job` → `ScanSpec`, `RollupQuestion` → `RollupCacheKey`, `SpareTime` → `FallbackBudget`, `Tiling` → `RangeCoverage` |
| `scan.worker` | `Exchange` → `TaskOutput`, `HeldFiles` → `OpenFileCache`, `KeptRollups` → `RollupCache`, `Worker` → `ScanWorker` |
| `server` | `PracticeCluster` → `WarmUpCluster`, `PromptThreads` → `RealTimeThreads`, `ThreadStanding` → `ThreadPriorityPolicy` |
| `server.api` | `Tickets` → `StatementTickets` |
| `server.auth` | `Gatekeeper` → `Authenticator`, `Keys` → `ScramKeys` |
| `server.erase` | `Erasing` → `ErasureService` |
| `server.http` | `Arguments` → `RequestArguments`, `Turns` → `EventLoopCongestion` |
| `server.observe` | `AnswerTimes` → `PeerLatencies`, `Impairment` → `ImpairmentDetector`, `Pressure` → `UtilizationReporter`, `Trends` → `MetricHistory` |
| `server.postgres` | `Conversation` → `MessageLoop` |
| `server.postgres.catalog` | `Definitions` → `CatalogDefinitions` |
| `server.postgres.session` | `Block` → `TransactionBlock`, `Copies` → `CopyProtocol`, `Meanings` → `PinnedNames`, `Named` → `NamedObjects`, `Places` → `LexicalContext`, `Prepared` → `PreparedQuery`, `Rows` → `RowCursor`, `Runner` → `SessionExecutor`, `Session` → `PostgresSession`, `UnitedParameters` → `SetOperationParameters`, `Unrolled` → `UnrolledStatement`, `Variables` → `SessionVariables` |
| `server.postgres.statement` | `Words` → `LexemeCursor` |
| `server.postgres.types` | `Parameters` → `BindParameters`, `Spelling` → `LiteralParser` |
| `server.postgres.wire` | `Allowance` → `MemoryReservation`, `Message` → `FrontendMessage` |
| `server.service` | `Stalls` → `StallTimeouts`, `Workers` → `RequestWorkers` |
| `server.warmup` | `PracticeLoad` → `WarmUpLoad`, `Traffic` → `TrafficDetector` |
| `spi.log` | `Original` → `OriginalBatch`, `Steps` → `HotRowChunker`, `Unsealed` → `UnsealedRecords` |
| `spi.objects` | `Undeleted` → `FailedDeletes` |
| `spi.sql` | `Audit` → `AuditLog`, `Outbox` → `RowSpool`, `QueryResult` → `SqlResult` |
| `spi.task` | `Trouble` → `FailureTracker` |
| `sql.direct` | `Steps` → `BoundSteps` |
| `sql.plan` | `Alternatives` → `AlternativePlans`, `Confinement` → `FunctionAllowlist`, `Destination` → `TextConversion`, `Expansion` → `ExpansionLimit`, `Facts` → `KeyFlowFacts`, `Fields` → `RelationFields`, `Flow` → `ValueFlow`, `Increments` → `IncrementalCheck`, `Mentions` → `ColumnMentions`, `Origin` → `ColumnOrigin`, `Spelling` → `NameSuggester`, `Variants` → `VariantBinder` |
| `sql.postgres` | `Blocks` → `SelectTranslator`, `Calls` → `CallRules`, `Kind` → `TypeKind`, `Labels` → `ColumnLabels`, `Operations` → `OperationRules` |
| `sql.resolve` | `Unerased` → `UnerasedReaders` |
| `sql.run` | `Admission` → `QueryAdmission`, `Carets` → `ErrorPositions`, `Lanes` → `QueryLanes`, `Names` → `NameResolver`, `Paused` → `StatementPaused`, `Readers` → `QueryReaders`, `Requests` → `ReadRequests`, `RowStream` → `ValuesStream`, `Since` → `SinceCuts`, `Snapshot` → `StatementSnapshot`, `SpooledOutbox` → `FileRowSpool`, `TableTurns` → `TableLocks` |
| `sql.statement` | `Command` → `ParsedCommand`, `Definitions` → `TableDefinitions`, `Nesting` → `NestingLimit`, `Tokens` → `SqlTokenizer` |
| `standin` | `Operations` → `S3Operations` |
