import com.sun.net.httpserver.*;
import java.net.InetSocketAddress;
import java.nio.file.*;
import java.security.*;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.concurrent.Executors;
import javax.net.ssl.*;

/** The JDK's own server. /work takes 20 ms on its only worker, /fail answers 500 and /shed 429. */
public class Server {
    static SSLContext context(String folder) throws Exception {
        var der = Base64.getMimeDecoder().decode(Files.readString(Path.of(folder, "key.pem")).replaceAll("-----.*", ""));
        var key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
        var chain = CertificateFactory.getInstance("X.509").generateCertificate(Files.newInputStream(Path.of(folder, "cert.pem")));
        var store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("key", key, new char[0], new java.security.cert.Certificate[] {chain});
        var keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, new char[0]);
        var context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }

    public static void main(String[] arguments) throws Exception {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.idleInterval", "600");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
        var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("PORT")));
        var tls = System.getenv("TLS");
        var server = tls == null ? HttpServer.create(address, 0) : HttpsServer.create(address, 0);
        if (server instanceof HttpsServer secure) secure.setHttpsConfigurator(new HttpsConfigurator(context(tls)));
        server.setExecutor(Executors.newFixedThreadPool(1));
        server.createContext("/", exchange -> {
            var path = exchange.getRequestURI().getPath();
            try {
                if (path.equals("/work")) Thread.sleep(20);
            } catch (InterruptedException stopped) {
                return;
            }
            exchange.sendResponseHeaders(path.equals("/fail") ? 500 : path.equals("/shed") ? 429 : 200, 2);
            exchange.getResponseBody().write("ok".getBytes());
            exchange.close();
        });
        server.start();
    }
}
