package io.tidewater.check.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;

/**
 * One line of a history. Its time is taken after the event and rises from line to line, so a call that started later
 * than this time certainly came after the event.
 */
public record Entry(long micros, Event event) {
    static final ObjectMapper JSON = mapper();

    private static ObjectMapper mapper() {
        ObjectMapper mapper = new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);
        mapper.registerSubtypes(Event.class.getPermittedSubclasses());
        mapper.registerSubtypes(Event.Exchange.class.getPermittedSubclasses());
        return mapper;
    }

    public String toJson() {
        return JSON.valueToTree(this).toString();
    }
}
