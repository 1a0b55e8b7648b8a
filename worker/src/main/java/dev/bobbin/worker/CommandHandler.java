package dev.bobbin.worker;

import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.control.WorkerControlMessage.AnnounceLeader;
import dev.bobbin.control.WorkerControlMessage.Command;
import dev.bobbin.rpc.Incoming;
import dev.bobbin.rpc.MessageHandler;

/** Passes the commands of one coordinator to the worker, with the log ID that it last announced. One event loop calls it. */
final class CommandHandler implements MessageHandler<WorkerControlMessage> {
    private final Worker worker;
    private long logId;

    CommandHandler(Worker worker) {
        this.worker = worker;
    }

    @Override
    public void onMessage(Incoming<WorkerControlMessage> incoming) {
        if (incoming.message() instanceof AnnounceLeader announcement) {
            logId = announcement.logId();
        }
        worker.handle((Command) incoming.message(), logId, incoming.connection()::send);
    }
}
