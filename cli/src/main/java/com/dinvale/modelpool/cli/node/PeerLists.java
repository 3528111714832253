package com.dinvale.modelpool.cli.node;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Parses the options that list every node of one role. */
final class PeerLists {
    private PeerLists() {}

    /** Returns the addresses by id. {@code peers} are the values of {@code option}, and must include {@code ownId}. */
    static Map<String, Address> parsePeers(String option, List<String> peers, String ownId) {
        Map<String, Address> addresses = new TreeMap<>();
        for (String peer : peers) {
            String[] parts = peer.strip().split("=", 2);
            if (parts.length != 2 || !ModelSchema.NAME.matcher(parts[0]).matches()) {
                throw new InvalidInputException(option + " has '" + peer + "'; expected ID=HOST:PORT");
            }
            Address address = Address.parseAddress(parts[1]);
            if (addresses.containsValue(address) || addresses.put(parts[0], address) != null) {
                throw new InvalidInputException(option + " repeats the id or the address of '" + peer + "'");
            }
        }
        if (!addresses.containsKey(ownId)) {
            throw new InvalidInputException(option + " has " + addresses.keySet() + ", but not --id " + ownId);
        }
        return addresses;
    }
}
