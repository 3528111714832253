import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.google.protobuf.ByteString;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends encoded requests on one thread: {@code json} and {@code binary} on a connection per caller, and {@code grpc} on a few. */
final class HttpSender implements LoadGenerator.Sender {
    private static final int MAX_BODY_BYTES = 64 << 20;
    private static final int GRPC_PREFIX_BYTES = 5;
    private static final int STREAMS_PER_CONNECTION = 64;

    private record Pending(Sample sample, Consumer<LoadGenerator.Outcome> onReply) {}

    private interface Connection {
        void sendRequest(ByteBuf request, Pending pending);
    }

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final List<Connection> connections = new ArrayList<>();
    private final List<ByteBuf> requests = new ArrayList<>();
    private final List<Sample> samples;
    private final JsonNode target;
    private final String protocol;
    private final String authorization;

    HttpSender(JsonNode target, List<Sample> samples) throws Exception {
        this.target = target;
        this.samples = samples;
        protocol = target.path("protocol").asString();
        authorization = "Bearer " + target.path("key").asString();
        boolean grpc = protocol.equals("grpc");
        for (Sample sample : samples) {
            ByteBuf encoded = grpc ? encodeGrpc(sample) : encodeRest(sample);
            requests.add(Unpooled.directBuffer(encoded.readableBytes()).writeBytes(encoded));
        }
        SslContext tls = !target.hasNonNull("authority")
                ? null
                : SslContextBuilder.forClient()
                        .trustManager(new File(target.path("authority").asString()))
                        .applicationProtocolConfig(new ApplicationProtocolConfig(
                                ApplicationProtocolConfig.Protocol.ALPN,
                                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                                grpc ? "h2" : "http/1.1"))
                        .build();
        for (int callerIndex = 0; callerIndex < target.path("callers").asInt(); callerIndex++) {
            connections.add(
                    !grpc
                            ? new RestConnection(tls)
                            : callerIndex % STREAMS_PER_CONNECTION == 0 ? new GrpcConnection(tls) : connections.getLast());
        }
    }

    private Channel connect(SslContext tls, ChannelHandler... handlers) throws InterruptedException {
        int port = target.path("port").asInt();
        return new Bootstrap()
                .group(loop)
                .channel(EpollSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc(), "127.0.0.1", port));
                        }
                        channel.pipeline().addLast(new FlushConsolidationHandler(256, false)).addLast(handlers);
                    }
                })
                .connect("127.0.0.1", port)
                .sync()
                .channel();
    }

    private ByteBuf encodeGrpc(Sample sample) {
        ModelInferRequest.Builder request = ModelInferRequest.newBuilder().setModelName(target.path("model").asString());
        for (Sample.Input input : sample.inputs()) {
            request.addInputsBuilder()
                    .setName(input.name())
                    .setDatatype(input.datatype())
                    .addAllShape(Arrays.stream(input.shape()).boxed().toList());
            request.addRawInputContents(ByteString.copyFrom(input.contents().duplicate()));
        }
        request.addOutputsBuilder().setName(sample.outputName());
        byte[] message = request.build().toByteArray();
        return Unpooled.buffer().writeByte(0).writeInt(message.length).writeBytes(message);
    }

    private ByteBuf encodeRest(Sample sample) {
        boolean binary = protocol.equals("binary");
        ObjectNode header = JsonMapper.shared().createObjectNode();
        ByteBuf contents = Unpooled.buffer();
        for (Sample.Input input : sample.inputs()) {
            ObjectNode entry = header.withArrayProperty("inputs").addObject();
            entry.put("name", input.name()).put("datatype", input.datatype()).putPOJO("shape", input.shape());
            ByteBuffer values = input.contents().duplicate().order(input.contents().order());
            if (binary) {
                entry.putObject("parameters").put("binary_data_size", values.remaining());
                contents.writeBytes(values);
            }
            for (ArrayNode data = binary ? null : entry.putArray("data"); values.hasRemaining(); ) {
                if (input.datatype().equals("FP32")) {
                    data.add(values.getFloat());
                } else {
                    data.add(values.getLong());
                }
            }
        }
        ObjectNode output = header.putArray("outputs").addObject().put("name", sample.outputName());
        output.putObject("parameters").put("binary_data", binary);
        byte[] json = JsonMapper.shared().writeValueAsBytes(header);
        String head = "POST /v2/models/" + target.path("model").asString() + "/infer HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                + "Authorization: " + authorization + "\r\nContent-Length: " + (json.length + contents.readableBytes())
                + (binary ? "\r\nInference-Header-Content-Length: " + json.length : "") + "\r\n\r\n";
        return Unpooled.buffer().writeBytes(head.getBytes(UTF_8)).writeBytes(json).writeBytes(contents);
    }

    @Override
    public void sendRequest(int callerIndex, int sampleIndex, Consumer<LoadGenerator.Outcome> onReply) {
        Runnable send = () -> connections
                .get(callerIndex)
                .sendRequest(requests.get(sampleIndex).retainedDuplicate(), new Pending(samples.get(sampleIndex), onReply));
        if (loop.next().inEventLoop()) {
            send.run();
        } else {
            loop.execute(send);
        }
    }

    @Override
    public void close() throws InterruptedException {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        requests.forEach(ByteBuf::release);
    }

    private final class RestConnection extends SimpleChannelInboundHandler<FullHttpResponse> implements Connection {
        private final Channel channel;
        private Pending pending;

        RestConnection(SslContext tls) throws InterruptedException {
            channel = connect(tls, new HttpResponseDecoder(), new HttpObjectAggregator(MAX_BODY_BYTES), this);
        }

        @Override
        public void sendRequest(ByteBuf request, Pending next) {
            pending = next;
            channel.writeAndFlush(request);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            ByteBuf body = response.content();
            int status = response.status().code();
            if (status != 200) {
                pending.onReply.accept(status >= 429 ? LoadGenerator.Outcome.REFUSED : LoadGenerator.Outcome.WRONG);
            } else if (protocol.equals("binary")) {
                body.skipBytes(response.headers().getInt("Inference-Header-Content-Length"));
                pending.onReply.accept(pending.sample.checkOutput(body.nioBuffer()));
            } else {
                pending.onReply.accept(pending.sample.checkOutput(readData(body, pending.sample.expected().length)));
            }
        }

        /** Reads up to one number more than expected. */
        private static FloatBuffer readData(ByteBuf body, int expectedCount) {
            FloatBuffer values = FloatBuffer.allocate(expectedCount + 1);
            try (JsonParser parser = JsonMapper.shared().createParser((InputStream) new ByteBufInputStream(body))) {
                while (parser.nextToken() != null && !"data".equals(parser.currentName())) {}
                parser.nextToken();
                while (values.hasRemaining() && parser.nextToken() instanceof JsonToken token && token.isNumeric()) {
                    values.put(parser.getFloatValue());
                }
            }
            return values.flip();
        }
    }

    private final class GrpcConnection extends Http2FrameAdapter implements Connection {
        private final Map<Integer, Pending> pendingByStream = new HashMap<>();
        private final Map<Integer, ByteBuf> bodiesByStream = new HashMap<>();
        private final Http2ConnectionHandler handler = new Http2ConnectionHandlerBuilder()
                .server(false)
                .gracefulShutdownTimeoutMillis(0)
                .initialSettings(Http2Settings.defaultSettings().initialWindowSize(MAX_BODY_BYTES).maxFrameSize(1 << 20))
                .frameListener(this)
                .build();
        private final Http2Headers headers;
        private final ChannelHandlerContext context;

        GrpcConnection(SslContext tls) throws InterruptedException {
            headers = new DefaultHttp2Headers()
                    .method("POST")
                    .scheme(tls == null ? "http" : "https")
                    .authority("127.0.0.1")
                    .path("/inference.GRPCInferenceService/ModelInfer")
                    .add("content-type", "application/grpc")
                    .add("te", "trailers")
                    .add("authorization", authorization);
            context = connect(tls, handler).pipeline().context(handler);
            loop.submit(() -> {
                        handler.decoder().flowController().incrementWindowSize(handler.connection().connectionStream(), MAX_BODY_BYTES);
                        return null;
                    })
                    .sync();
        }

        @Override
        public void sendRequest(ByteBuf request, Pending pending) {
            int streamId = handler.connection().local().incrementAndGetNextStreamId();
            pendingByStream.put(streamId, pending);
            handler.encoder().writeHeaders(context, streamId, headers, 0, false, context.newPromise());
            handler.encoder().writeData(context, streamId, request, 0, true, context.newPromise());
            context.channel().flush();
        }

        @Override
        public int onDataRead(ChannelHandlerContext unused, int streamId, ByteBuf data, int padding, boolean end) {
            int byteCount = data.readableBytes();
            bodiesByStream
                    .computeIfAbsent(streamId, _ -> context.alloc().heapBuffer(GRPC_PREFIX_BYTES + data.getInt(data.readerIndex() + 1)))
                    .writeBytes(data);
            return byteCount + padding;
        }

        @Override
        public void onHeadersRead(ChannelHandlerContext unused, int streamId, Http2Headers fields, int dependency, short weight, boolean exclusive, int padding, boolean end) {
            if (!end) {
                return;
            }
            Pending pending = pendingByStream.remove(streamId);
            ByteBuf body = bodiesByStream.remove(streamId);
            if (body == null) {
                boolean invalid = "invalid".contentEquals(fields.get("modelpool-outcome", "invalid"));
                pending.onReply.accept(invalid ? LoadGenerator.Outcome.WRONG : LoadGenerator.Outcome.REFUSED);
                return;
            }
            try {
                ModelInferResponse response = ModelInferResponse.parseFrom(body.skipBytes(GRPC_PREFIX_BYTES).nioBuffer());
                pending.onReply.accept(pending.sample.checkOutput(response.getRawOutputContents(0).asReadOnlyByteBuffer()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                body.release();
            }
        }
    }
}
