package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Listings;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses a function that PostgreSQL has too, unless it is called in a way in which the tests compare the two. See {@code shared.txt}. */
final class SharedFunctions {
    /** What is left of PostgreSQL's types: bits, rows, and arrays of several dimensions or of bytes or JSON. */
    private static final Pattern UNCOMPARED =
            Pattern.compile("(?s)(BIT|STRUCT|TUPLE).*|(BLOB|JSON|TIMETZ|TIME WITH TIME ZONE|.*])\\[]");

    private static final Set<String> NAMES = Listings.linesOf(SharedFunctions.class, "shared.txt")
            .takeWhile(line -> !line.equals("[ANY TYPE]"))
            .flatMap(line -> Stream.of(line.split(" ", -1)))
            .collect(Collectors.toUnmodifiableSet());

    private SharedFunctions() {}

    /** The operands start with the call's arguments. */
    static void requireCompared(Expr.Call call, List<Term> operands, Terms terms) {
        for (int index = 0;
                NAMES.contains(call.name()) && index < call.arguments().size();
                index++) {
            Term operand = operands.get(index);
            if (!call.arguments().get(index).name().isEmpty()) {
                terms.refuse(call.name() + " with a named argument", "give the arguments in order");
            }
            if ((operand.kind() == TypeKind.OTHER || operand.kind() == TypeKind.ARRAY)
                    && UNCOMPARED.matcher(operand.sqlType()).matches()) {
                terms.refuse(call.name() + " of " + operand.sqlType(), "take the value apart");
            }
        }
    }
}
