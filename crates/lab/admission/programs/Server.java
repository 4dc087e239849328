import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executors;

/** A pool of four threads. Each request fills a tree. */
public class Server {
    public static void main(String[] args) throws Exception {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("PORT")));
        var server = HttpServer.create(address, 1024);
        server.setExecutor(Executors.newFixedThreadPool(4));
        server.createContext("/", exchange -> {
            var tree = new TreeMap<Integer, Integer>();
            var random = new Random();
            int size = exchange.getRequestURI().getPath().equals("/ready") ? 0 : 6000;
            for (int at = 0; at < size; at++) {
                tree.put(random.nextInt(), at);
            }
            byte[] body = Integer.toString(tree.size()).getBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
