package io.tidewater.cli.load;

import java.io.IOException;

/** A row has no value for a NOT NULL column, which may have had another name when the file was first loaded. */
final class MissingValueException extends IOException {
    private static final long serialVersionUID = 1;

    MissingValueException(String place, String column) {
        super("%s, column %s: a value is required".formatted(place, column));
    }
}
