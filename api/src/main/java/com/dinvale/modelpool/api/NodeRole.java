package com.dinvale.modelpool.api;

import java.util.Locale;

/** The role of a node. A certificate carries it as its organizational unit. */
public enum NodeRole {
    CONTROLLER,
    GATEWAY,
    WORKER,
    STORE,
    /** Not a node: may read metrics, and may open no link. */
    MONITOR;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
