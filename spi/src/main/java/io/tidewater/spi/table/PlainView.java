package io.tidewater.spi.table;

import java.util.List;

/**
 * A named SELECT, which stores no rows. It is kept with the first table that it reads.
 *
 * @param id positive, drawn at random, and never used again
 * @param sources in lower case, the tables and views that it names. They are looked up at each read
 */
public record PlainView(long id, String name, String sql, List<String> sources) {}
