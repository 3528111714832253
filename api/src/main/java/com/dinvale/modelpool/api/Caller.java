package com.dinvale.modelpool.api;

/**
 * Who has sent a request. Every name is empty if the request has none.
 *
 * @param keyTenant the tenant of the client key itself, whose share of a model all tenants that use the key divide
 * @param tenant {@code keyTenant}, unless the key may name any tenant and the request does
 * @param bulk whether the request has a lower priority than the model's other requests
 */
public record Caller(String keyName, String keyTenant, String tenant, boolean bulk) {
    public static final Caller ANONYMOUS = new Caller("", "", "", false);

    public static final String TENANT_HEADER = "modelpool-tenant";
    public static final String PRIORITY_HEADER = "modelpool-priority";

    private static final int MAX_TENANT_LENGTH = 128;

    /** Returns this caller for a request with a lower priority than the model's others. */
    public Caller lowerPriority() {
        return new Caller(keyName, keyTenant, tenant, true);
    }

    /** Returns {@code name}, or throws {@link InvalidInputException}, whose message names {@code field}. */
    public static String validateTenant(String field, CharSequence name) {
        if (name.isEmpty() || name.length() > MAX_TENANT_LENGTH) {
            throw new InvalidInputException(
                    field + " has " + name.length() + " characters; a tenant's name has 1 to " + MAX_TENANT_LENGTH);
        }
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            if (character <= ' ' || character > '~') {
                throw new InvalidInputException(String.format(
                        "%s has the character U+%04X at index %d; a tenant's name has only printable ASCII characters"
                                + " without spaces",
                        field, (int) character, index));
            }
        }
        return name.toString();
    }
}
