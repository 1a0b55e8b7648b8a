package dev.bobbin.control;

import dev.bobbin.core.session.Session;
import dev.bobbin.spool.client.InlineCopy;
import java.util.Map;

/**
 * The plan and the input locations that all attempts of one stage use.
 *
 * @param fragment an encoded {@code Fragment}
 * @param inputs by input stage ID, the winner of each task in task order
 * @param inlineCopies by input stage ID and task index; any may be absent
 */
public record StageDescriptor(
        byte[] fragment,
        Session session,
        Map<Integer, SavedObjectColumns> inputs,
        Map<Integer, Map<Integer, InlineCopy>> inlineCopies) {}
