package dev.bobbin.connectors.postgresql;

import java.io.IOException;
import java.net.Socket;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.PGProperty;
import org.postgresql.core.SocketFactoryFactory;
import org.postgresql.ssl.WrappedFactory;
import org.postgresql.util.PSQLException;

/** Adds a {@link StartupMessageFilter} to the sockets of the TLS factory that the driver would use. The driver instantiates it by name. */
public final class StartupFilterTlsFactory extends WrappedFactory {
    /** The property with the value of {@code sslfactory} that this class replaces. */
    static final String DELEGATE_PROPERTY = "bobbin.sslfactory";

    public StartupFilterTlsFactory(Properties properties) throws PSQLException {
        Properties original = (Properties) properties.clone();
        PGProperty.SSL_FACTORY.set(original, properties.getProperty(DELEGATE_PROPERTY));
        factory = SocketFactoryFactory.getSslSocketFactory(original);
    }

    @Override
    public Socket createSocket(Socket socket, String host, int port, boolean autoClose) throws IOException {
        return new StartupFilterTlsSocket((SSLSocket) factory.createSocket(socket, host, port, autoClose), factory);
    }
}
