// Answers /ROUNDS/KEY with the SHA-256 of KEY followed by ROUNDS blocks of 64 KiB of zeroes: as the
// path of an HTTP request, or as the message of the gRPC call digest.Digest/Get.
// When its stdin ends, it prints how many requests it has taken.
package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/golang/protobuf/ptypes/wrappers"
	"google.golang.org/grpc"
)

var block = make([]byte, 64<<10)
var taken atomic.Uint64

func digest(question string) string {
	taken.Add(1)
	count, key, _ := strings.Cut(strings.TrimPrefix(question, "/"), "/")
	rounds, _ := strconv.Atoi(count)
	hash := sha256.New()
	io.WriteString(hash, key)
	for round := 0; round < rounds; round++ {
		hash.Write(block)
	}
	return hex.EncodeToString(hash.Sum(nil))
}

func serveCall(_ any, call grpc.ServerStream) error {
	var question wrappers.StringValue
	if err := call.RecvMsg(&question); err != nil {
		return err
	}
	return call.SendMsg(&wrappers.StringValue{Value: digest(question.Value)})
}

func serveRequest(reply http.ResponseWriter, request *http.Request) {
	io.WriteString(reply, digest(request.URL.Path))
}

func main() {
	listener, err := net.Listen("tcp", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		io.Copy(io.Discard, os.Stdin)
		fmt.Println(taken.Load())
		os.Exit(0)
	}()
	if os.Args[2] == "grpc" {
		log.Fatal(grpc.NewServer(grpc.UnknownServiceHandler(serveCall)).Serve(listener))
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(serveRequest)))
}
