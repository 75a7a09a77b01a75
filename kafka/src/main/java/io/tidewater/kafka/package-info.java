/**
 * A Kafka Connect sink. Each topic partition has one producer, and each batch carries the next offset as its bookmark, so
 * rows and offset are written together or not at all. After any failure the partition starts again in the same way: it takes
 * over the producer ID, which fences whatever is in flight, and reads on from the bookmark.
 *
 * <p>{@code PartitionOffsets} decides about offsets. {@code PartitionSink} drives one partition through {@code Destination}
 * and {@code Brokers}, which do all the I/O. Only the task's thread changes state or calls Connect; other threads merely
 * complete futures. See journal/kafka-sink.md.
 */
package io.tidewater.kafka;
