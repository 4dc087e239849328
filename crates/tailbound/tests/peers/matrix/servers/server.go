// Serves HTTP/1.1, or gRPC if its argument says so. "work" takes 20 ms on its only worker, and
// "fail" and "shed" are errors. With SPANS set, a call has a span from its handler's start.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"log"
	"net"
	"net/http"
	"os"
	"path"
	"strings"
	"time"

	emptypb "github.com/golang/protobuf/ptypes/empty"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

type object = map[string]any

var worker = make(chan bool, 1)
var spans = make(chan object, 1<<16)

func work(request context.Context) {
	select {
	case worker <- true:
		time.Sleep(20 * time.Millisecond)
		<-worker
	case <-request.Done():
	}
}

func serveHTTP(reply http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/work" {
		work(request.Context())
	}
	if code, bad := map[string]int{"/fail": 500, "/shed": 429}[request.URL.Path]; bad {
		reply.WriteHeader(code)
	}
	reply.Write([]byte("ok"))
}

func serveCall(_ any, stream grpc.ServerStream) error {
	start := time.Now()
	method, _ := grpc.MethodFromServerStream(stream)
	stream.RecvMsg(&emptypb.Empty{})
	if path.Base(method) == "work" {
		work(stream.Context())
	}
	code := map[string]codes.Code{"fail": codes.Internal, "shed": codes.ResourceExhausted}[path.Base(method)]
	if code == codes.OK {
		stream.SendMsg(&emptypb.Empty{})
	}
	if os.Getenv("SPANS") != "" {
		attributes := []object{{"key": "rpc.grpc.status_code", "value": object{"intValue": code}}}
		spans <- object{"kind": 2, "name": method[1:], "attributes": attributes,
			"startTimeUnixNano": start.UnixNano(), "endTimeUnixNano": time.Now().UnixNano()}
	}
	return status.Error(code, "no")
}

func export() {
	for range time.Tick(100 * time.Millisecond) {
		batch := []object{<-spans}
		for len(spans) > 0 {
			batch = append(batch, <-spans)
		}
		body, _ := json.Marshal(object{"resourceSpans": []object{{"scopeSpans": []object{{"spans": batch}}}}})
		post, _ := http.NewRequest("POST", os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT")+"/v1/traces", bytes.NewReader(body))
		name, token, _ := strings.Cut(os.Getenv("OTEL_EXPORTER_OTLP_HEADERS"), "=")
		post.Header = http.Header{"Content-Type": {"application/json"}, name: {token}}
		if reply, err := http.DefaultClient.Do(post); err == nil {
			reply.Body.Close()
		}
	}
}

func main() {
	go export()
	listener, err := net.Listen("tcp", "127.0.0.1:"+os.Getenv("PORT"))
	if err != nil {
		log.Fatal(err)
	}
	tls := os.Getenv("TLS")
	if os.Args[1] == "grpc" {
		options := []grpc.ServerOption{grpc.UnknownServiceHandler(serveCall)}
		if keys, err := credentials.NewServerTLSFromFile(tls+"/cert.pem", tls+"/key.pem"); err == nil {
			options = append(options, grpc.Creds(keys))
		}
		log.Fatal(grpc.NewServer(options...).Serve(listener))
	} else if tls != "" {
		log.Fatal(http.ServeTLS(listener, http.HandlerFunc(serveHTTP), tls+"/cert.pem", tls+"/key.pem"))
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(serveHTTP)))
}
