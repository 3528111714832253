package com.dinvale.modelpool.cli;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.ByteSizes;
import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.InvalidInputException;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;

/** Converts option values: addresses and durations by their type, sizes through {@link Size}. */
public final class Converters {
    private Converters() {}

    static void registerAll(CommandLine commandLine) {
        commandLine.registerConverter(Address.class, text -> convertValue(Address::parseAddress, text));
        commandLine.registerConverter(Duration.class, text -> convertValue(Durations::parseDuration, text));
        commandLine.setCaseInsensitiveEnumValuesAllowed(true);
    }

    private static <T> T convertValue(Function<String, T> parser, String text) {
        try {
            return parser.apply(text);
        } catch (InvalidInputException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    /** A byte count with an optional unit. */
    public static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return convertValue(ByteSizes::parseSize, text);
        }
    }
}
