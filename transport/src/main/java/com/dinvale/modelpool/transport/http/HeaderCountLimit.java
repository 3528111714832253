package com.dinvale.modelpool.transport.http;

import io.netty.handler.codec.DefaultHeaders.NameValidator;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;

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

    /** Returns the limits of one connection's requests, this one included. */
    HttpDecoderConfig createDecoderConfig() {
        HttpHeadersFactory headers = DefaultHttpHeadersFactory.headersFactory().withNameValidator(this);
        return new HttpDecoderConfig().setHeadersFactory(headers).setTrailersFactory(headers);
    }

    /** Returns the HTTP status for a request that the decoder has refused with {@code cause}. */
    static int selectStatus(Throwable cause) {
        return cause instanceof TooLongHttpHeaderException
                ? 431
                : cause instanceof TooLongHttpLineException ? 414 : 400;
    }
}
