package io.tidewater.columns.parquet;

import java.time.LocalDate;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Whether a file's writer counted early days in the Julian calendar, as Spark and Hive can. Such a value would be read as another day.
 *
 * @param inTimes in dates, and in instants of 64 bits
 * @param inInt96 in instants of 96 bits
 */
public record OldCalendar(boolean inTimes, boolean inInt96) {
    /** The calendars agree from this date on. */
    public static final LocalDate FIRST_SURE_DATE = LocalDate.of(1582, 10, 15);
    /** Such writers also give zones other offsets before this day. */
    public static final LocalDate FIRST_SURE_INSTANT = LocalDate.of(1900, 1, 1);

    public static final String FAULT =
            "the file's writer used the old calendar, which shifts dates before 1582-10-15 and times before 1900. "
                    + "Write it again with Spark's rebase modes set to CORRECTED";

    private static final String VERSION = "org.apache.spark.version";
    private static final String SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata";
    private static final String OLD_TIMES = "org.apache.spark.legacyDateTime";
    private static final String OLD_INT96 = "org.apache.spark.legacyINT96";
    private static final String HIVE_IS_NEW = "writer.date.proleptic";

    /** Those of a footer's metadata that it goes by. */
    public static final Set<String> KEYS = Set.of(VERSION, SPARK_SCHEMA, OLD_TIMES, OLD_INT96, HIVE_IS_NEW);

    /** Spark knew only the old one before 3.0, or for INT96 before 3.1, and named no version before 2.4. */
    public static OldCalendar of(Map<String, String> metadata) {
        String version = metadata.getOrDefault(VERSION, metadata.containsKey(SPARK_SCHEMA) ? "2." : "");
        boolean isAllOld = version.matches("[12]\\..*") || "false".equals(metadata.get(HIVE_IS_NEW));
        return new OldCalendar(
                isAllOld || metadata.containsKey(OLD_TIMES),
                isAllOld || metadata.containsKey(OLD_INT96) || version.startsWith("3.0."));
    }

    boolean shifts(SchemaElement element) {
        if (element.type == Type.INT96) {
            return inInt96;
        }
        boolean isTime = element.isSetLogicalType()
                ? element.logicalType.isSetDATE()
                        || (element.logicalType.isSetTIMESTAMP() && element.logicalType.getTIMESTAMP().isAdjustedToUTC)
                : element.converted_type == ConvertedType.DATE
                        || element.converted_type == ConvertedType.TIMESTAMP_MILLIS
                        || element.converted_type == ConvertedType.TIMESTAMP_MICROS;
        return inTimes && isTime;
    }
}
