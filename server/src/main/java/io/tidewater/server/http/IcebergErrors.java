package io.tidewater.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** Errors as Iceberg's REST specification has them. Its clients can read no other form. */
public final class IcebergErrors {
    /** Every error under this path has that form, also one from before a handler was found. */
    static final String PATH = "/iceberg/";

    private IcebergErrors() {}

    static ObjectNode of(int status, String message) {
        return of(status, typeOf(status), message);
    }

    public static ObjectNode of(int status, String type, String message) {
        ObjectNode body = Json.object();
        body.putObject("error").put("message", message).put("type", type).put("code", status);
        return body;
    }

    private static String typeOf(int status) {
        return switch (status) {
            case 401 -> "NotAuthorizedException";
            case 403 -> "ForbiddenException";
            case 404 -> "NotFoundException";
            case 429, 503 -> "ServiceUnavailableException";
            default -> status < 500 ? "BadRequestException" : "ServiceFailureException";
        };
    }
}
