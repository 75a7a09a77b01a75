package io.tidewater.cli.load;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.format.TextValues;
import java.io.IOException;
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
final class Trial {
    private static final Set<String> NULL_WORDS = Set.of("", "null", "none", "na", "n/a", "#n/a", "\\n", "-", "?");
    private static final Pattern WHOLE = Pattern.compile("-?(0|[1-9]\\d*)");
    /** More digits than a DOUBLE keeps, or a leading zero, mark a code rather than an amount. */
    private static final Pattern CODE = Pattern.compile("-?(0\\d.*|\\d{16,}(\\..*)?)");

    private static final Pattern ZONED = Pattern.compile(".*T.*[-+Z].*");

    /** A field, and where it is. */
    record Example(String place, String text, long row) {}

    private record Failure(Example example, String cause) {}

    final ColumnType type;
    private final boolean guessing;
    private final BatchBuilder scratch;
    private final List<Convention> conventions;
    /** The conventions under which some field is not even spelled like the type. */
    private final Set<Convention> misspelled = EnumSet.noneOf(Convention.class);

    private final Map<Convention, Failure> failures = new EnumMap<>(Convention.class);
    private @Nullable Example disputed;
    private boolean disputesComma;
    private boolean hasValues;

    /** A trial that is {@code guessing} the type of a new column refuses whatever that type would change or lose. */
    Trial(ColumnType type, boolean guessing) {
        this.type = type;
        this.guessing = guessing;
        this.scratch = new BatchBuilder(List.of(new Column(0, "", type, true)));
        this.conventions = Convention.of(type);
    }

    /** Whether a field stands for null in a column of this type. */
    static boolean isNull(@Nullable String field, Records.Form form, ColumnType type, LoadOptions options) {
        return field == null
                || (form != Records.Form.LITERAL && options.nullTexts().contains(field))
                || (form != Records.Form.LITERAL
                        && type.widthBytes() > 0
                        && field.length() < 8
                        && (field.isEmpty() || !Character.isDigit(field.charAt(0)))
                        && NULL_WORDS.contains(field.strip().toLowerCase(Locale.ROOT)));
    }

    static @Nullable String standard(String field, Records.Form form, ColumnType type, Convention convention) {
        return form == Records.Form.LITERAL ? field : Spellings.standard(field, type, convention);
    }

    void see(String field, Row row, int index) {
        if (isHopeless()) {
            return;
        }
        hasValues = true;
        Records.Form form = row.form(index);
        String earlier = null;
        for (Convention convention : conventions) {
            String standard = misspelled.contains(convention) ? null : standard(field, form, type, convention);
            boolean alreadyParsed = failures.isEmpty() && earlier != null && earlier.equals(standard);
            if (!alreadyParsed && !failures.containsKey(convention)) {
                String cause = standard == null
                        ? "'%s' is not a valid %s".formatted(field, type)
                        : refusal(standard, field, form);
                if (cause != null) {
                    failures.put(convention, new Failure(new Example(row.place(), field, row.number()), cause));
                }
            }
            if (standard == null) {
                misspelled.add(convention);
            } else if (earlier != null && !standard.equals(earlier)) {
                disputed = disputed == null ? new Example(row.place(), field, row.number()) : disputed;
                disputesComma |= field.indexOf(',') >= 0;
            }
            earlier = standard;
        }
    }

    /** Goes on with what another trial saw in the rows that follow. */
    void append(Trial later) {
        if (isHopeless()) {
            return;
        }
        hasValues |= later.hasValues;
        misspelled.addAll(later.misspelled);
        later.failures.forEach(failures::putIfAbsent);
        disputed = disputed == null ? later.disputed : disputed;
        disputesComma |= later.disputesComma;
    }

    /** Whether no convention can save this type. */
    boolean isHopeless() {
        return failures.size() == conventions.size();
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
        for (Set<Convention> evidence :
                List.of(given, provenConvention().map(Set::of).orElse(Set.of()), provenInFile)) {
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
        boolean pointIsPlain =
                conventions.contains(Convention.POINT) && !suggestsDecimalComma && (whole || !disputesComma);
        if (disputed == null || pointIsPlain) {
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
    Optional<String> failure(String column, Convention convention) {
        return Optional.ofNullable(failures.get(convention))
                .map(failure -> "%s, column %s: %s".formatted(failure.example().place(), column, failure.cause()));
    }

    private @Nullable String refusal(String standard, String field, Records.Form form) {
        if (guessing && !suitsGuess(standard, field, form)) {
            return "it is not plainly a " + type;
        }
        try {
            if (!type.equals(ColumnType.TEXT)) {
                TextValues.parseInto(scratch.column(0), standard.toCharArray(), 0, standard.length());
                scratch.truncate(0);
            }
            return null;
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
    }

    private boolean suitsGuess(String standard, String field, Records.Form form) {
        return switch (type.kind()) {
            case BOOLEAN -> form != Records.Form.STRING && field.strip().length() > 1;
            case BIGINT ->
                form != Records.Form.STRING
                        && !field.startsWith("+")
                        && WHOLE.matcher(standard).matches();
            case DOUBLE ->
                form == Records.Form.LITERAL
                        ? !WHOLE.matcher(standard).matches() || standard.length() < 16
                        : form == Records.Form.FIELD
                                && !CODE.matcher(standard).matches()
                                && !field.matches("\\+[\\d ]{7,}");
            case DATE -> !WHOLE.matcher(field).matches() && field.indexOf(':') < 0;
            case TIMESTAMP ->
                !WHOLE.matcher(field).matches() && !ZONED.matcher(standard).matches();
            case TIMESTAMPTZ -> ZONED.matcher(standard).matches();
            default -> true;
        };
    }
}
