package io.tidewater.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Reads workloads, built in or from a user's file. */
public final class WorkloadFile {
    public static final List<String> BUILT_IN = List.of(
            "halyard",
            "halyard-burst",
            "large",
            "small",
            "bulk",
            "quiet",
            "dashboard",
            "corrections",
            "corrections-backfill",
            "gateways",
            "wide",
            "texts",
            "panels");

    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .build();

    private WorkloadFile() {}

    /** Fails with an {@link IllegalArgumentException} that says what is wrong and where. */
    public static Workload read(String nameOrPath) {
        try {
            return JSON.treeToValue(readTree(nameOrPath), Workload.class);
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException(
                    "'%s' is neither a file nor one of %s".formatted(nameOrPath, String.join(", ", BUILT_IN)), e);
        } catch (IOException e) {
            throw new IllegalArgumentException("Cannot use workload %s: %s".formatted(nameOrPath, describe(e)), e);
        }
    }

    private static JsonNode readTree(String nameOrPath) throws IOException {
        ObjectNode tree;
        try (InputStream in = BUILT_IN.contains(nameOrPath)
                ? WorkloadFile.class.getResourceAsStream(nameOrPath + ".json")
                : Files.newInputStream(Path.of(nameOrPath))) {
            if (!(JSON.readTree(in) instanceof ObjectNode object)) {
                throw new IOException("it is not a JSON object");
            }
            tree = object;
        }
        JsonNode base = tree.remove("extends");
        if (base != null && !BUILT_IN.contains(base.asText())) {
            throw new IOException("extends must be one of " + String.join(", ", BUILT_IN));
        }
        return base == null ? tree : overlay(readTree(base.asText()), tree);
    }

    /** Objects are merged field by field, and lists by their members' names. */
    private static JsonNode overlay(JsonNode base, JsonNode changes) {
        if (base instanceof ObjectNode object && changes.isObject()) {
            changes.forEachEntry((field, change) -> object.set(field, overlay(object.path(field), change)));
            return object;
        }
        if (base instanceof ArrayNode list && changes.isArray()) {
            for (JsonNode change : changes) {
                list.valueStream()
                        .filter(member -> member.path("name").equals(change.path("name")))
                        .findFirst()
                        .ifPresentOrElse(member -> overlay(member, change), () -> list.add(change));
            }
            return list;
        }
        return changes;
    }

    private static String describe(IOException failure) {
        if (!(failure instanceof JsonMappingException mapping)) {
            return failure instanceof JsonProcessingException syntax
                    ? "line %s: %s".formatted(syntax.getLocation().getLineNr(), syntax.getOriginalMessage())
                    : String.valueOf(failure.getMessage());
        }
        String where = mapping.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining());
        String what = mapping.getOriginalMessage();
        if (mapping instanceof UnrecognizedPropertyException unknown) {
            what = "there is no such field, only " + unknown.getKnownPropertyIds();
        } else if (mapping.getCause() instanceof IllegalArgumentException broken) {
            what = broken.getMessage();
        }
        return where.isEmpty() ? String.valueOf(what) : "at %s: %s".formatted(where.substring(1), what);
    }
}
