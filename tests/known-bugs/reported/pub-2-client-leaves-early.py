"""A Go service answers in 40 ms, against a target of 200 ms. One client in ten closes its connection after 10 ms, as a browser does when its
user types on. Go cancels that request's context, and the handler writes the error as a 500 that nobody reads.
Control: those clients leave at the same moment with a reset."""

import socket
import struct
import time

from lib import CONTROL, CannotJudge, batch_neighbour, cluster, go_build, main, measure, must, say, serve

SERVER = """
package main
import ("net/http"; "os"; "time")
func main() {
    http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
        select {
        case <-time.After(40 * time.Millisecond): w.Write([]byte("found"))
        case <-r.Context().Done(): http.Error(w, r.Context().Err().Error(), 500)
        }
    }))
}
"""


def case():
    program = go_build("suggest", SERVER)
    cluster()
    address = serve("suggest", [program], promise="p99 under 200 ms at 20 rps")
    batch_neighbour()

    def ask(number):
        began = time.time()
        with socket.create_connection(address, 5) as link:
            link.sendall(b"GET /suggest?q=t HTTP/1.1\r\nHost: shop.example\r\n\r\n")
            if number % 10 == 0:
                time.sleep(0.01)
                if CONTROL:
                    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                return "left early" if time.time() - began < 0.15 else "left late"
            return link.recv(4096)[9:12].decode() + (" in time" if time.time() - began < 0.2 else " late")

    clients, told = measure("suggest", ask, 20, 30)
    say("  " + "\n  ".join(must("why", "crunch").splitlines()[:8]))
    if clients.get("left early", 0) < 55 or clients.get("200 in time", 0) < 530:
        raise CannotJudge("the machine is too busy")
    return told["errors"] > 10, "no client saw an error, and %d left before the target; Tailbound has %d of %d failed" % (
        clients["left early"],
        told["errors"],
        told["count"],
    )


main(case)
