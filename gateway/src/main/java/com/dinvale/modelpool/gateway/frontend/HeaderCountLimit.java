package com.dinvale.modelpool.gateway.frontend;

import io.netty.handler.codec.DefaultHeaders.NameValidator;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the headers of one request, because each takes far more heap than bytes on the wire. */
final class HeaderCountLimit implements NameValidator<CharSequence> {
    private static final int MAX_HEADER_COUNT = 64;
    private static final NameValidator<CharSequence> SYNTAX =
            DefaultHttpHeadersFactory.headersFactory().getNameValidator();

    private int headerCount;

    @Override
    public void validateName(CharSequence name) {
        SYNTAX.validateName(name);
        if (++headerCount > MAX_HEADER_COUNT) {
            throw new TooLongHttpHeaderException("the request has more than " + MAX_HEADER_COUNT + " headers");
        }
    }

    void reset() {
        headerCount = 0;
    }
}
