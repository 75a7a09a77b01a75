package io.tidewater.check.testbed;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The processes under test. A process's name is {@link #STORE} or a node's ID. */
public interface Testbed {
    String STORE = "store";

    List<String> nodes();

    /**
     * Of the process's HTTP port. A node's port for its peers and native clients is the next one, and then comes
     * PostgreSQL's.
     */
    URI urlOf(String name);

    /** Null if the cluster lets everyone in. */
    @Nullable
    String adminKey();

    /** Three more nodes on other ports, which are set up as a cluster of their own on the same bucket. */
    Testbed secondCluster();

    /** The same, but under a prefix of their own. */
    Testbed clusterAt(String prefix);

    /** The command that runs {@code backup} or {@code restore} of the nodes' build, with their settings. */
    List<String> toolCommand(String... arguments);

    String storeAccessKey();

    String storeSecretKey();

    /** The folder with all of a process's state. */
    Path stateOf(String name);

    /** The end of a process's log. */
    String tailOf(String name);

    boolean isRunning(String name);

    /** Starts the process unless it is running, and does not wait for it. */
    void start(String name);

    /** Chooses which of two builds a node runs from its next start on. */
    void useOtherBuild(String node, boolean isOther);

    /** A planned stop. It returns when the process has ended. */
    void stop(String name);

    /** SIGKILL. It returns when the processes have ended. */
    void kill(List<String> names);

    /** SIGKILL to the processes that this one has started. */
    void killChildren(String name);

    void pause(String name);

    void resume(String name);

    /** Makes the process write its threads' stacks to its log. */
    void dumpThreads(String name);

    /** Kills the process and deletes its state. */
    void wipe(String name);
}
