package io.tidewater.cli;

import io.tidewater.cli.local.LocalCluster;
import io.tidewater.cli.local.ProcessList;
import io.tidewater.cli.output.TextTable;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What the commands say about a local cluster. */
final class ClusterReport {
    private ClusterReport() {}

    static void printProcesses(LocalCluster cluster, PrintWriter out) {
        TextTable table = new TextTable(out, List.of("process", "pid", "http", "native", "postgres", "state"));
        for (String name : cluster.names()) {
            Optional<Long> pid = cluster.pidOf(name);
            Optional<ProcessList.NodeEntry> node = cluster.processList().node(name);
            String state = pid.isEmpty()
                    ? "stopped"
                    : cluster.healthOf(name)
                            .waitingFor()
                            .map(what -> "waiting: " + what)
                            .orElse("serving");
            table.add(List.of(
                    name,
                    pid.map(Object::toString).orElse(""),
                    cluster.urlOf(name).getAuthority(),
                    node.map(ProcessList.NodeEntry::nativeAddress).orElse(""),
                    node.map(ProcessList.NodeEntry::postgres).orElse(""),
                    state));
        }
        table.flush();
    }

    static void printNextSteps(LocalCluster cluster, Path directory, PrintWriter out) {
        String where = directory.toString().equals(ClusterOptions.DEFAULT_DIRECTORY)
                ? ""
                : " --dir " + quoted(directory.toString());
        String command = quoted(Tidewater.commandName());
        out.println();
        out.println("Open a SQL shell:  " + command + " sql" + where);
        out.println("See the console:   " + cluster.urlOf("n1") + "/");
        if (Files.exists(directory.resolve("conf/admin.key"))) {
            out.println("The admin key:     " + directory.resolve("conf/admin.key"));
            out.println("The CA to trust:   " + cluster.plan().caFile());
        }
        out.println("Stop the cluster:  " + command + " down" + where);
    }

    private static String quoted(String word) {
        return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
