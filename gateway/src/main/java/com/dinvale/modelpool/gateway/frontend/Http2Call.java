package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Stream;

/** An inference request on an HTTP/2 stream, with its receive window. */
abstract class Http2Call extends FrontendCall implements StreamCall {
    final Http2ServerConnection connection;
    final Http2Stream stream;
    final UploadWindows.Upload upload;

    Http2Call(Http2ServerConnection connection, Http2Stream stream, RequestCodec codec, RequestHeaders headers) {
        super(connection.getClient(), codec, headers);
        this.connection = connection;
        this.stream = stream;
        upload = connection.createUpload(stream);
    }

    abstract void readBody(ByteBuf data, boolean endOfStream);

    @Override
    public final void readData(ByteBuf data, int paddingBytes, boolean endOfStream) {
        if (endOfStream) {
            upload.end();
        } else {
            upload.recordFrame(data.readableBytes(), paddingBytes);
        }
        readBody(data, endOfStream);
    }

    @Override
    final void allowBody(boolean critical) {
        upload.allowBody(critical);
    }

    @Override
    final void abortReply() {
        connection.abortStream(stream);
    }

    @Override
    public final void close() {
        upload.end();
        super.close();
    }
}
