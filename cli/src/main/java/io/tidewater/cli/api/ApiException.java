package io.tidewater.cli.api;

import com.fasterxml.jackson.databind.JsonNode;

/** A node answered with an error. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient JsonNode error;

    ApiException(int status, String body) {
        this(status, Http.parseLeniently(body).path("error"));
    }

    private ApiException(int status, JsonNode error) {
        super(describe(status, error));
        this.error = error;
    }

    /** Empty if the answer was not one of Tidewater's errors. */
    public String code() {
        return error.path("code").asText();
    }

    /** The whole {@code error} object, with its hints. */
    public JsonNode error() {
        return error;
    }

    private static String describe(int status, JsonNode error) {
        if (!error.has("code")) {
            return "The server answered HTTP " + status + ", and is not a Tidewater node";
        }
        String outcome = error.path("outcome").asText("not_written");
        return error.path("code").asText() + ": " + error.path("message").asText()
                + (outcome.equals("not_written") ? "" : " (outcome: " + outcome + ")");
    }
}
