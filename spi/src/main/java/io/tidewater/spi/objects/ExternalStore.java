package io.tidewater.spi.objects;

/** The folders outside the cluster's own that its operator has opened to it. They share the store's endpoint and credentials. */
public interface ExternalStore {
    /**
     * The objects in a folder, by their keys from there on, at the priority of background work. It sends no request, and fails with
     * FORBIDDEN unless {@code external.locations} allows the folder.
     */
    ObjectStore open(StoreAddress folder);
}
