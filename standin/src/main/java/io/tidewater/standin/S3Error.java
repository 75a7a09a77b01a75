package io.tidewater.standin;

/** A refusal, under the status and code that S3 gives it. */
final class S3Error extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    S3Error(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    static S3Error invalid(String message) {
        return new S3Error(400, "InvalidArgument", message);
    }

    static S3Error noSuchKey() {
        return new S3Error(404, "NoSuchKey", "There is no such key");
    }

    static S3Error preconditionFailed() {
        return new S3Error(412, "PreconditionFailed", "The object does not meet the request's condition");
    }

    static S3Error notImplemented(String what) {
        return new S3Error(501, "NotImplemented", "This store does not implement " + what);
    }

    Reply toReply() {
        return Reply.xml(status, new Xml("Error").add("Code", code).add("Message", String.valueOf(getMessage())));
    }
}
