package io.tidewater.sql.resolve;

import io.tidewater.core.Deadline;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.ConditionTester;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.StoredConditions;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Scans whose fragments have the SQL of some stored conditions. Unless all are inline, the rows come to this node to be tested. */
public record ConditionScans(Scans scans, Engine engine, StoredConditions conditions) implements Scans {
    @Override
    public Result scan(ScanRequest request, Deadline deadline) {
        return scan(request, ConditionTester::tested, deadline);
    }

    /** See {@link ConditionTester#screened}. */
    Result screen(ScanRequest request, Deadline deadline) {
        return scan(request, ConditionTester::screened, deadline);
    }

    private Result scan(
            ScanRequest request, BiFunction<ConditionTester, Supplier<BatchStream>, Input> test, Deadline deadline) {
        if (conditions.areInline()) {
            return scans.scan(request, deadline);
        }
        ScanRequest untested = new ScanRequest(
                request.cut(),
                request.only(),
                request.columns(),
                request.filters(),
                null,
                request.isLong(),
                request.mask(),
                request.keys(),
                request.isUrgent());
        ConditionTester tester = new ConditionTester(conditions, request.columns(), engine, request.isLong(), deadline);
        return new LazyScan(null, owner -> {
            Input rows = test.apply(tester, () -> owner.own(scans.scan(untested, deadline)));
            return owner.own(engine.run(
                    Fragments.over(rows, Objects.requireNonNull(request.fragment()))
                            .asLong(request.isLong()),
                    deadline));
        });
    }
}
