package com.dinvale.modelpool.worker.process;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** A model process that has no replica yet. It keeps its connections for the one that takes it. Confined to the worker's loop. */
final class SpareProcess implements ModelConnection.Listener {
    private record Hello(ModelConnection connection, int threadIndex, int threadId) {}

    private final ChildProcess child;
    private final int slotCount;
    private final Runnable readyListener;
    private final List<Hello> hellos = new ArrayList<>();

    SpareProcess(ChildProcess child, int slotCount, Runnable readyListener) {
        this.child = child;
        this.slotCount = slotCount;
        this.readyListener = readyListener;
    }

    ChildProcess getChild() {
        return child;
    }

    /** Returns whether the control thread and each slot's thread have connected, which follows the warm-up. */
    boolean isReady() {
        return hellos.size() > slotCount;
    }

    void transferConnections(ModelConnection.Listener owner) {
        for (Hello hello : hellos) {
            hello.connection.setListener(owner);
            owner.onConnected(hello.connection, hello.threadIndex, hello.threadId);
        }
    }

    @Override
    public void onConnected(ModelConnection connection, int threadIndex, int threadId) {
        hellos.add(new Hello(connection, threadIndex, threadId));
        if (isReady()) {
            readyListener.run();
        }
    }

    @Override
    public void onFrame(ModelConnection connection, byte kind, ModelConnection.Cost cost, ByteBuf body) {}

    @Override
    public void onDisconnected(ModelConnection connection) {
        child.killProcess();
    }
}
