package io.tidewater.core;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method of the protocol, a record's component, an enum's constant or a kind of record that came with a feature level.
 * While the cluster is below that level, no node may send or store it. See {@link Build}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.RECORD_COMPONENT, ElementType.TYPE})
public @interface Since {
    int value();
}
