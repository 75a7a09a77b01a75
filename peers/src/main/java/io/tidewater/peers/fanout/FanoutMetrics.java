package io.tidewater.peers.fanout;

import io.tidewater.peers.fanout.FanoutProtocol.Call;
import io.tidewater.peers.fanout.FanoutProtocol.Question;
import io.tidewater.peers.fanout.FanoutProtocol.Reply;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** What a node has sent as an asker or a relay, what came back, and what it has answered itself. */
final class FanoutMetrics {
    final LongAdder reroutes = new LongAdder();
    final MethodCounts served =
            new MethodCounts("fanout_served_total", "Calls from other nodes that this node answered itself");
    private final LongAdder roundTrips = new LongAdder();
    private final LongAdder calls = new LongAdder();
    private final LongAdder bytes = new LongAdder();

    @SuppressWarnings("ReferenceEquality")
    void countBundle(List<Call> bundle) {
        long sum = 0;
        Question last = null;
        for (Call call : bundle) {
            sum += call.part().length
                    + (call.question() == last ? 0 : call.question().common().length);
            last = call.question();
        }
        bytes.add(sum);
        calls.add(bundle.size());
    }

    void countReply(Reply reply) {
        roundTrips.increment();
        reply.answers().forEach(one -> bytes.add(one.answer().bytes().length));
    }

    void publishTo(TreeFanout.Gauges metrics) {
        metrics.gauge(
                "fanout_calls_total", "Calls for cuts, waits and reads that this node sent or relayed", calls::sum);
        metrics.gauge("fanout_round_trips_total", "Round trips that carried those calls", roundTrips::sum);
        metrics.gauge("fanout_bytes_total", "Bytes of those calls and their answers", bytes::sum);
        metrics.gauge("fanout_reroutes_total", "Calls that were sent again because a relay failed", reroutes::sum);
        served.publishTo(metrics);
    }
}
