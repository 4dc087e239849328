import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executors;

/** HTTP services on $PORT, with no tracing: Services prices|reports|audit. */
public final class Services {
    private static final int ITEMS = 200_000;

    private interface Handler {
        String handle(int key) throws IOException;
    }

    /** Looks up a hundred prices, and adds tax. */
    private static Handler prices() {
        var prices = new TreeMap<Integer, BigDecimal>();
        for (int item = 0; item < ITEMS; item++) {
            prices.put(item, BigDecimal.valueOf(item % 9973, 2));
        }
        var tax = new BigDecimal("1.19");
        return key -> {
            var answer = new StringBuilder();
            new Random(key).ints(100, 0, ITEMS).forEach(item -> answer.append(prices.get(item).multiply(tax)).append(' '));
            return answer.toString();
        };
    }

    /** Sorts a slice of a large column, and gives its median. */
    private static Handler reports() {
        double[] column = new Random(1).doubles(20L * ITEMS).toArray();
        return key -> {
            int from = new Random(key).nextInt(19 * ITEMS);
            double[] slice = java.util.Arrays.copyOfRange(column, from, from + 16_000);
            java.util.Arrays.sort(slice);
            return Double.toString(slice[slice.length / 2]);
        };
    }

    /** Overwrites a record, and waits for the disk. */
    private static Handler audit() throws IOException {
        var file = FileChannel.open(Path.of("audit"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        file.write(ByteBuffer.allocate(1000 * 4096));
        file.force(true);
        return key -> {
            file.write(ByteBuffer.allocate(512).putInt(0, key), key % 1000 * 4096L);
            file.force(false);
            return "ok";
        };
    }

    private static void answer(HttpExchange exchange, String text) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(200, text.length());
            exchange.getResponseBody().write(text.getBytes());
        }
    }

    public static void main(String[] arguments) throws IOException {
        Handler handler = switch (arguments[0]) {
            case "prices" -> prices();
            case "reports" -> reports();
            case "audit" -> audit();
            default -> throw new IllegalArgumentException(arguments[0]);
        };
        var address = new InetSocketAddress(System.getenv("TAILBOUND_HOST_ADDRESS"), Integer.parseInt(System.getenv("PORT")));
        var server = HttpServer.create(address, 1024);
        server.createContext("/ready", exchange -> answer(exchange, "ok"));
        server.createContext("/key/", exchange -> {
            int key = Integer.parseInt(exchange.getRequestURI().getPath().substring("/key/".length()));
            answer(exchange, handler.handle(key));
        });
        server.setExecutor(Executors.newFixedThreadPool(8));
        server.start();
    }
}
