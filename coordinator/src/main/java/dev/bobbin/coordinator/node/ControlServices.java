package dev.bobbin.coordinator.node;

import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.coordinator.scheduler.Peer;
import dev.bobbin.coordinator.scheduler.leader.Coordinator;
import dev.bobbin.rpc.Connection;
import dev.bobbin.rpc.Incoming;
import dev.bobbin.rpc.MessageHandler;
import dev.bobbin.rpc.Service;
import dev.bobbin.spool.SpoolControlMessage;
import java.util.concurrent.Executor;

/** Moves the events of worker and spool node connections to the scheduler thread. */
record ControlServices(Coordinator coordinator, Executor scheduler) {
    private record ConnectionPeer<M>(Connection<M> connection) implements Peer<M> {
        @Override
        public void send(M message) {
            connection.send(message);
        }
    }

    Service<WorkerControlMessage> createWorkerService() {
        return new Service<>(WorkerControlMessage.PROTOCOL, new MessageHandler<>() {
            @Override
            public void onOpen(Connection<WorkerControlMessage> connection) {
                scheduler.execute(() -> coordinator.onWorkerConnected(new ConnectionPeer<>(connection)));
            }

            @Override
            public void onMessage(Incoming<WorkerControlMessage> incoming) {
                WorkerControlMessage.Report report = (WorkerControlMessage.Report) incoming.message();
                scheduler.execute(
                        () -> coordinator.onWorkerReport(new ConnectionPeer<>(incoming.connection()), report));
            }

            @Override
            public void onClose(Connection<WorkerControlMessage> connection) {
                scheduler.execute(() -> coordinator.onWorkerDisconnected(new ConnectionPeer<>(connection)));
            }
        });
    }

    Service<SpoolControlMessage> createSpoolService() {
        return new Service<>(SpoolControlMessage.PROTOCOL, new MessageHandler<>() {
            @Override
            public void onMessage(Incoming<SpoolControlMessage> incoming) {
                SpoolControlMessage.Report report = (SpoolControlMessage.Report) incoming.message();
                scheduler.execute(() -> coordinator.onSpoolReport(new ConnectionPeer<>(incoming.connection()), report));
            }

            @Override
            public void onClose(Connection<SpoolControlMessage> connection) {
                scheduler.execute(() -> coordinator.onSpoolDisconnected(new ConnectionPeer<>(connection)));
            }
        });
    }
}
