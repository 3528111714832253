package com.dinvale.modelpool.cli.options;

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

    public static void registerAll(CommandLine commandLine) {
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

    private static Address parseWithDefaultPort(String text, int defaultPort) {
        boolean hasPort = text.lastIndexOf(':') > text.lastIndexOf(']');
        return convertValue(Address::parseAddress, hasPort ? text : text.strip() + ":" + defaultPort);
    }

    /** A controller as commands reach it. Without ports, one list of hosts serves commands and nodes. */
    public static final class ControllerHttpAddress implements ITypeConverter<Address> {
        @Override
        public Address convert(String text) {
            return parseWithDefaultPort(text, 8100);
        }
    }

    /** A controller as nodes reach it. */
    public static final class ControllerLinkAddress implements ITypeConverter<Address> {
        @Override
        public Address convert(String text) {
            return parseWithDefaultPort(text, 8101);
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
