package dev.bobbin.connectors.iceberg;

import org.apache.iceberg.exceptions.ForbiddenException;

/** A REST catalog accepts the credentials, but does not let them load one table or view. */
public final class ForbiddenRelationException extends ForbiddenException {
    public ForbiddenRelationException(ForbiddenException cause) {
        super(cause, "The catalog denies access to this table or view");
    }
}
