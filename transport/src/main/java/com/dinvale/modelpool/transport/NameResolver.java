package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.OperationFailedException;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Resolves host names off the event loops. A slow lookup delays only the connections to its own host. */
public final class NameResolver {
    private static final int MAX_CONCURRENT_LOOKUPS = 64;
    private static final ThreadPoolExecutor EXECUTOR = createExecutor();
    private static final Map<String, CompletableFuture<InetAddress>> LOOKUPS_BY_HOST = new ConcurrentHashMap<>();

    private NameResolver() {}

    /**
     * Turns off the JVM's caches of addresses (30 s) and of failed lookups (10 s), because a replaced node keeps its name
     * and changes its address. Effective only before the process's first lookup.
     */
    public static void disableCaching() {
        java.security.Security.setProperty("networkaddress.cache.ttl", "0");
        java.security.Security.setProperty("networkaddress.cache.negative.ttl", "0");
        // The gRPC channels of Ratis have a cache of their own, which reads the system property.
        System.setProperty("networkaddress.cache.ttl", "0");
    }

    static CompletableFuture<InetSocketAddress> resolveAddress(Address address) {
        InetAddress numeric = NetUtil.createInetAddressFromIpAddressString(address.host());
        return (numeric != null ? CompletableFuture.completedFuture(numeric) : startLookup(address.host()))
                .thenApply(resolved -> new InetSocketAddress(resolved, address.port()));
    }

    private static CompletableFuture<InetAddress> startLookup(String host) {
        return LOOKUPS_BY_HOST.computeIfAbsent(
                host, _ -> CompletableFuture.supplyAsync(() -> lookUpHost(host), EXECUTOR));
    }

    private static InetAddress lookUpHost(String host) {
        try {
            return InetAddress.getAllByName(host)[0];
        } catch (UnknownHostException e) {
            throw new OperationFailedException("host '" + host + "' does not resolve", e);
        } finally {
            LOOKUPS_BY_HOST.remove(host);
        }
    }

    private static ThreadPoolExecutor createExecutor() {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                MAX_CONCURRENT_LOOKUPS,
                MAX_CONCURRENT_LOOKUPS,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("resolver").daemon().factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
