package io.tidewater.bench;

import io.tidewater.bench.check.WriteLedger;
import io.tidewater.bench.rows.Pool;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.client.Table;

/** One table of a run: what the workload says of it, the real thing, its values and the record of its writes. */
record TableLoad(TableSpec spec, Table table, Pool pool, WriteLedger ledger) {}
