package com.dinvale.modelpool.bench.history;

/** One attempt of a request. Mutable, because a history has millions and its reader reuses one instance. */
public class Attempt {
    /** The value of {@link #gateway} when the Java client chose the gateway. */
    public static final int UNKNOWN_GATEWAY = -1;

    /** Which history of the run holds the attempt. */
    public int source;
    /** The generator thread, unique within the history. */
    public int stream;
    /** Counts the stream's requests from 0. */
    public long requestIndex;
    /** Counts the request's attempts from 0. */
    public int attemptIndex;

    public int model;

    /** 0 for none; otherwise the number in the tenant's name. */
    public int tenant;

    public int gateway;
    /** When the request's first attempt was due. */
    public long scheduledMicros;

    public long sentMicros;
    public long endMicros;
    public ReplyCode code = ReplyCode.NO_REPLY;
    /** For a result: the {@link HistoryEvent.DigestSeen#index} of the digest that the reply named. */
    public int digestIndex;
    /** For a result: the times that the reply reported, as in {@link com.dinvale.modelpool.api.RequestTrace}. */
    public long gatewayMicros;

    public long queueMicros;
    public long modelMicros;
    /** Whether the request ended with this attempt. */
    public boolean last;
}
