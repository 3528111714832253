package com.dinvale.modelpool.api;

import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Byte counts with an optional unit, which is binary if it has an i ({@code 512MiB}, {@code 2Gi}) and otherwise decimal. */
public final class ByteSizes {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,19})?)\\s*(?:([kmgt])(i)?)?b?");
    private static final List<String> BINARY_UNITS = List.of("", "KiB", "MiB", "GiB", "TiB");

    private ByteSizes() {}

    public static long parseSize(String text) {
        Matcher matcher = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new InvalidInputException(
                    "size '" + text + "' is not a byte count or a number with a unit, such as 512MiB or 10GB");
        }
        int exponent = matcher.group(2) == null ? 0 : "kmgt".indexOf(matcher.group(2)) + 1;
        BigInteger unit =
                BigInteger.valueOf(matcher.group(3) == null ? 1000 : 1024).pow(exponent);
        // BigDecimal would be shorter, but its initialization adds 25 ms of CPU time to a worker's start.
        String number = matcher.group(1);
        BigInteger divisor = BigInteger.TEN.pow(number.contains(".") ? number.length() - number.indexOf('.') - 1 : 0);
        try {
            return new BigInteger(number.replace(".", ""))
                    .multiply(unit)
                    .add(divisor.subtract(BigInteger.ONE))
                    .divide(divisor)
                    .longValueExact();
        } catch (ArithmeticException e) {
            throw new InvalidInputException("size '" + text + "' exceeds " + Long.MAX_VALUE + " bytes", e);
        }
    }

    /** Formats {@code bytes} exactly, in the largest binary unit that divides it. */
    public static String formatSize(long bytes) {
        int exponent = bytes == 0 ? 0 : Math.min(Long.numberOfTrailingZeros(bytes) / 10, BINARY_UNITS.size() - 1);
        return (bytes >> (10 * exponent)) + BINARY_UNITS.get(exponent);
    }
}
