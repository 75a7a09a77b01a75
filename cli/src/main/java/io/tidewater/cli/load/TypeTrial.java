package io.tidewater.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.TextParser;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What happens when one of a file's columns is read as one type, under each convention that the type has. */
final class TypeTrial {
    static final String CUT_TIMES = "times were cut to the microsecond";

    private static final Set<String> NULL_WORDS = Set.of("", "null", "none", "na", "n/a", "#n/a", "\\n", "-", "?");
    private static final Pattern WHOLE = Pattern.compile("-?(0|[1-9]\\d*)");
    /** More digits than a DOUBLE keeps, or a leading zero, mark a code rather than an amount. */
    private static final Pattern CODE = Pattern.compile("-?(0\\d.*|\\d{16,}(\\..*)?)");

    private static final int DIGITS_OF_A_DOUBLE = 15;
    private static final Pattern DOTTED = Pattern.compile("\\s*\\d\\d?\\. ?\\d\\d?\\..*");
    private static final Pattern ZONED = Pattern.compile(".*T.*[-+Z].*");

    private static final int PLACES_OF_MICROS = 6;

    /** A field, and where it is. */
    record Example(String place, String text, long row) {}

    private record Failure(Example example, String cause) {}

    /** What the column's fields show about one lookalike. */
    private static final class Doubt {
        final Lookalike lookalike;

        @Nullable
        Failure first;

        boolean settled;

        Doubt(Lookalike lookalike) {
            this.lookalike = lookalike;
        }

        void see(String field, FileRow row) {
            if (settled) {
                return;
            }
            String text = field.strip();
            settled = lookalike.settles().test(text);
            if (first == null && lookalike.fits().test(text)) {
                first = new Failure(
                        new Example(row.place(), field, row.number()), "'%s' %s".formatted(field, lookalike.advice()));
            }
        }

        void append(Doubt later) {
            first = first == null ? later.first : first;
            settled |= later.settled;
        }
    }

    final ColumnType type;
    private final boolean guessing;
    private final BatchBuilder scratch;
    private final List<Convention> conventions;
    /** The conventions under which some field is not even spelled like the type. */
    private final Set<Convention> misspelled = EnumSet.noneOf(Convention.class);

    private final Map<Convention, Failure> failures = new EnumMap<>(Convention.class);
    private @Nullable Example disputed;
    /** Whether a disputed field is other than {@code 1.234} or {@code 01.02.2027}, which each have a usual reading. */
    private boolean disputesBeyondDots;

    private final List<Doubt> doubts;
    private final Shapes shapes = new Shapes();
    private @Nullable String lastField;
    private RecordReader.@Nullable Form lastForm;
    private boolean hasValues;
    private boolean cutsTimes;
    private boolean roundsDecimals;

    /** A trial that is {@code guessing} the type of a new column refuses whatever that type would change or lose. */
    TypeTrial(ColumnType type, boolean guessing) {
        this.type = type;
        this.guessing = guessing;
        this.scratch = new BatchBuilder(List.of(new Column(0, "", type, true)));
        this.conventions = Convention.of(type);
        this.doubts = Lookalike.of(type, guessing).stream().map(Doubt::new).toList();
    }

    /** Whether a field stands for null in a column of this type. */
    static boolean isNull(@Nullable String field, RecordReader.Form form, ColumnType type, LoadOptions options) {
        if (field == null) {
            return true;
        }
        return form.isLiteral()
                ? options.meansNull(field, form)
                : form != RecordReader.Form.BYTES
                        && (options.nullTexts().contains(field) || (!type.hasVariableLength() && isNullWord(field)));
    }

    /** A column of JSON takes the words for null too, except the one that is JSON. */
    static boolean isNullInJson(String field, RecordReader.Form form, @Nullable Column target) {
        return target != null
                && target.syntax() != null
                && form == RecordReader.Form.FIELD
                && isNullWord(field)
                && !field.strip().equals("null");
    }

    static boolean isNullWord(String field) {
        return field.length() < 8
                && (field.isEmpty() || !Character.isDigit(field.charAt(0)))
                && NULL_WORDS.contains(field.strip().toLowerCase(Locale.ROOT));
    }

    /** The value as a write spells it, or null if it is none of the type. */
    static @Nullable String standard(String field, RecordReader.Form form, ColumnType type, Convention convention) {
        boolean intoBytes = type.equals(ColumnType.BLOB);
        return switch (form) {
            case FIELD, STRING -> Spellings.standard(field, type, convention);
            case FOLDER_NUMBER ->
                Spellings.standard(field, type, convention == Convention.COMMA ? Convention.POINT : convention);
            // pandas writes a date as a time at midnight.
            case LITERAL ->
                type.equals(ColumnType.DATE) && field.endsWith(" 00:00:00")
                        ? Spellings.standard(field, type, convention)
                        : intoBytes ? null : field;
            case WHOLE, DECIMAL, REAL, DOUBLE -> intoBytes ? null : field;
            case TEXT ->
                intoBytes
                        ? Base64.getEncoder().encodeToString(field.getBytes(UTF_8))
                        : Spellings.standard(field, type, convention);
            case BYTES -> intoBytes ? field : textOf(field);
        };
    }

    private static @Nullable String textOf(String base64) {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(Base64.getDecoder().decode(base64)))
                    .toString();
        } catch (CharacterCodingException e) {
            return null;
        }
    }

    void see(ColumnVector vector) {
        for (int row = 0; row < vector.rowCount() && !hasValues; row++) {
            hasValues = !vector.isNull(row);
        }
    }

    void see(String field, FileRow row, int index) {
        RecordReader.Form form = row.form(index);
        if (isHopeless() || (form == lastForm && field.equals(lastField))) {
            return;
        }
        hasValues = true;
        // Only these forms can hold what is no text.
        if (type.kind() == ColumnType.Kind.TEXT
                && form != RecordReader.Form.STRING
                && form != RecordReader.Form.BYTES) {
            return;
        }
        lastField = field;
        lastForm = form;
        boolean isNewShape = shapes.add(field, form);
        if (isNewShape && !form.isLiteral()) {
            doubts.forEach(doubt -> doubt.see(field, row));
        }
        cutsTimes = cutsTimes || (isTime() && hasDigitsBelowMicros(field));
        roundsDecimals = roundsDecimals || (form == RecordReader.Form.DECIMAL && isFloat() && !survivesFloat(field));
        String earlier = null;
        for (Convention convention : conventions) {
            String standard = misspelled.contains(convention) ? null : standard(field, form, type, convention);
            boolean alreadyParsed = failures.isEmpty() && earlier != null && earlier.equals(standard);
            if (!alreadyParsed && !failures.containsKey(convention)) {
                String cause = standard == null
                        ? form == RecordReader.Form.BYTES
                                ? "its bytes are not UTF-8 text"
                                : "'%s' is not a valid %s".formatted(field, type)
                        : guessing && isNewShape && !suitsGuess(standard, field, form)
                                ? "it is not plainly a " + type
                                : refusal(standard);
                if (cause != null) {
                    failures.put(convention, new Failure(new Example(row.place(), field, row.number()), cause));
                }
            }
            if (standard == null) {
                misspelled.add(convention);
            } else if (earlier != null && !standard.equals(earlier)) {
                disputed = disputed == null ? new Example(row.place(), field, row.number()) : disputed;
                disputesBeyondDots |= isNumber()
                        ? field.indexOf(',') >= 0
                        : !DOTTED.matcher(field).matches();
            }
            earlier = standard;
        }
    }

    /** Goes on with what another trial saw in the rows that follow. */
    void append(TypeTrial later) {
        if (isHopeless()) {
            return;
        }
        hasValues |= later.hasValues;
        cutsTimes |= later.cutsTimes;
        roundsDecimals |= later.roundsDecimals;
        misspelled.addAll(later.misspelled);
        later.failures.forEach(failures::putIfAbsent);
        disputed = disputed == null ? later.disputed : disputed;
        disputesBeyondDots |= later.disputesBeyondDots;
        for (int index = 0; index < doubts.size(); index++) {
            doubts.get(index).append(later.doubts.get(index));
        }
    }

    private static boolean hasDigitsBelowMicros(String time) {
        int places = -1;
        for (int index = 0; index < time.length(); index++) {
            char next = time.charAt(index);
            places = next == '.' || next == ',' ? 0 : places >= 0 && next >= '0' && next <= '9' ? places + 1 : -1;
            if (places > PLACES_OF_MICROS && next != '0') {
                return true;
            }
        }
        return false;
    }

    private boolean isTime() {
        return type.equals(ColumnType.TIMESTAMP) || type.equals(ColumnType.TIMESTAMPTZ);
    }

    private boolean isFloat() {
        return type.equals(ColumnType.REAL) || type.equals(ColumnType.DOUBLE);
    }

    /** In words, the digits that the type does not keep of some value. */
    Optional<String> loss() {
        if (roundsDecimals) {
            return Optional.of("decimals were rounded to the digits of a " + type);
        }
        return cutsTimes ? Optional.of(CUT_TIMES) : Optional.empty();
    }

    private boolean isNumber() {
        return conventions.contains(Convention.POINT);
    }

    /** Whether some field may only look like a value of this type. */
    boolean isDoubtful(Set<Convention> given) {
        return openDoubt(given).isPresent();
    }

    private Optional<Failure> openDoubt(Set<Convention> given) {
        return doubts.stream()
                .filter(doubt -> !doubt.settled && Collections.disjoint(given, doubt.lookalike.settling()))
                .flatMap(doubt -> Optional.ofNullable(doubt.first).stream())
                .findFirst();
    }

    /** Whether no convention can save this type. */
    boolean isHopeless() {
        return failures.size() == conventions.size();
    }

    /** Whether the type would have held, but for this row and any after it. */
    boolean failsFirstAt(long row) {
        return isHopeless()
                && failures.values().stream()
                        .anyMatch(failure -> failure.example().row() == row);
    }

    /** Whether the file declares integers, which are refused rather than rounded. */
    boolean isDeclaredWhole() {
        return !guessing && type.fitsIn(ColumnType.BIGINT);
    }

    boolean hasValues() {
        return hasValues;
    }

    /** The convention that the spellings alone prove, if they do. */
    Optional<Convention> provenConvention() {
        return conventions.size() == 2 && misspelled.size() == 1
                ? conventions.stream().filter(one -> !misspelled.contains(one)).findFirst()
                : Optional.empty();
    }

    /**
     * Chooses by what the user said, then by this column, then by the file's other columns.
     *
     * @throws IOException if a field could mean two things and nothing decides
     */
    Convention convention(
            String column, Set<Convention> given, Set<Convention> provenInFile, boolean suggestsDecimalComma)
            throws IOException {
        // Another column's "3,4" may be a list, which is too little to make 1.234 a thousand times larger.
        boolean contested =
                provenInFile.contains(Convention.COMMA) && isNumber() && !suggestsDecimalComma && !disputesBeyondDots;
        for (Set<Convention> evidence : List.of(
                given,
                provenConvention().map(Set::of).orElse(Set.of()),
                contested ? Set.<Convention>of() : provenInFile)) {
            List<Convention> fitting =
                    conventions.stream().filter(evidence::contains).toList();
            if (fitting.size() == 1) {
                return fitting.getFirst();
            }
        }
        if (isHopeless()) {
            return Collections.max(
                            failures.entrySet(),
                            Comparator.comparingLong(
                                    entry -> entry.getValue().example().row()))
                    .getKey();
        }
        boolean whole = !guessing && (type.equals(ColumnType.INTEGER) || type.equals(ColumnType.BIGINT));
        boolean firstIsUsual = isNumber()
                ? !contested && !suggestsDecimalComma && (whole || !disputesBeyondDots)
                : !disputesBeyondDots;
        if (disputed == null || firstIsUsual) {
            return conventions.getFirst();
        }
        throw new IOException("%s, column %s: '%s' could be %s or %s; say which with %s or %s"
                .formatted(
                        disputed.place(),
                        column,
                        disputed.text(),
                        Spellings.standard(disputed.text(), type, conventions.getFirst()),
                        Spellings.standard(disputed.text(), type, conventions.getLast()),
                        conventions.getFirst().option,
                        conventions.getLast().option));
    }

    /** The first field that fails under this convention. */
    Optional<String> failure(String column, Convention convention, Set<Convention> given) {
        return Optional.ofNullable(failures.get(convention))
                .or(() -> openDoubt(given))
                .map(failure -> "%s, column %s: %s".formatted(failure.example().place(), column, failure.cause()));
    }

    private @Nullable String refusal(String standard) {
        try {
            TextParser.parseInto(scratch.column(0), standard.toCharArray(), 0, standard.length());
            scratch.truncate(0);
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
        return guessing && type.equals(ColumnType.DOUBLE) && !survivesFloat(standard) ? "it has too many digits" : null;
    }

    /** Whether the nearest REAL or DOUBLE has these digits, at its shortest or rounded to as many. */
    private boolean survivesFloat(String number) {
        boolean isReal = type.equals(ColumnType.REAL);
        if (!isReal && number.length() <= DIGITS_OF_A_DOUBLE) {
            return true;
        }
        BigDecimal exact = new BigDecimal(number);
        double nearest = isReal ? Float.parseFloat(number) : Double.parseDouble(number);
        BigDecimal shortest = isReal ? new BigDecimal(Float.toString((float) nearest)) : BigDecimal.valueOf(nearest);
        return shortest.compareTo(exact) == 0
                || new BigDecimal(nearest)
                                .round(new MathContext(exact.precision(), RoundingMode.HALF_EVEN))
                                .compareTo(exact)
                        == 0;
    }

    private boolean suitsGuess(String standard, String field, RecordReader.Form form) {
        return switch (type.kind()) {
            case BOOLEAN -> form != RecordReader.Form.STRING && field.strip().length() > 1;
            case BIGINT ->
                form != RecordReader.Form.STRING
                        && !field.startsWith("+")
                        && WHOLE.matcher(standard).matches();
            case DOUBLE ->
                form.isLiteral()
                        ? !WHOLE.matcher(standard).matches() || standard.length() < 16
                        : (form == RecordReader.Form.FIELD || form == RecordReader.Form.FOLDER_NUMBER)
                                && !CODE.matcher(standard).matches()
                                && !field.matches("\\+[\\d ]{7,}");
            case DATE -> !WHOLE.matcher(field).matches() && field.indexOf(':') < 0;
            case TIMESTAMP ->
                !WHOLE.matcher(field).matches() && !ZONED.matcher(standard).matches();
            case TIMESTAMPTZ -> ZONED.matcher(standard).matches();
            case INTEGER, REAL, DECIMAL, TEXT, BLOB, UUID -> true;
        };
    }
}
