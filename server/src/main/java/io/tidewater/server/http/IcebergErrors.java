package io.tidewater.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Problem;

/** Errors as Iceberg's REST specification has them. Its clients can read no other form. */
public final class IcebergErrors {
    /** Every error under this path has that form, also one from before a handler was found. */
    static final String PATH = "/iceberg/";

    private IcebergErrors() {}

    /** Clients go by the status, except for a missing table or namespace, so the type is the code that other paths give. */
    static ObjectNode of(Problem problem) {
        return of(problem.code().httpStatus(), problem.code().name(), problem.message());
    }

    public static ObjectNode of(int status, String type, String message) {
        ObjectNode body = Json.object();
        body.putObject("error").put("message", message).put("type", type).put("code", status);
        return body;
    }
}
