package io.tidewater.cli;

import io.tidewater.spi.node.Setting;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an option's time as settings write it: {@code 250ms}, {@code 15s}, {@code 2m}. */
final class Millis implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            return Math.min(
                    Integer.MAX_VALUE, Setting.millis("", "", "").parser().apply(text));
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new TypeConversionException(String.valueOf(e.getMessage()));
        }
    }
}
