// A goroutine for each connection. Requests hash for a time that varies as much as its mean.
package main

import (
	"crypto/sha512"
	"log"
	"math/rand"
	"net/http"
	"os"
)

func main() {
	http.HandleFunc("/", func(reply http.ResponseWriter, request *http.Request) {
		sum := sha512.Sum512([]byte(request.URL.Path))
		for rounds := int(rand.ExpFloat64() * 3000); rounds > 0 && request.URL.Path != "/ready"; rounds-- {
			sum = sha512.Sum512(sum[:])
		}
		reply.Write(sum[:])
	})
	log.Fatal(http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), nil))
}
