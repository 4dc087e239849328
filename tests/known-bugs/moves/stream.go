// A client-streaming gRPC service that counts records, and its client.
//
//	stream serve
//	stream ADDRESS RECORDS BYTES CALLS
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync"

	"google.golang.org/grpc"
)

type raw struct{}

func (raw) Marshal(v interface{}) ([]byte, error)   { return *v.(*[]byte), nil }
func (raw) Unmarshal(b []byte, v interface{}) error { *v.(*[]byte) = b; return nil }
func (raw) String() string                          { return "proto" }

func number(position int) int { n, _ := strconv.Atoi(os.Args[position]); return n }

func count(_ interface{}, stream grpc.ServerStream) error {
	for n := 0; ; n++ {
		var record []byte
		if err := stream.RecvMsg(&record); err == io.EOF {
			answer := []byte(fmt.Sprint(n))
			return stream.SendMsg(&answer)
		} else if err != nil {
			return err
		}
	}
}

func load(channel *grpc.ClientConn) interface{} {
	stream, err := channel.NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true}, "/Store/Load")
	if err != nil {
		return err
	}
	record, answer := make([]byte, number(3)), []byte{}
	for i := number(2); i > 0 && stream.SendMsg(&record) == nil; i-- {
	}
	stream.CloseSend()
	if err := stream.RecvMsg(&answer); err != nil {
		return err
	}
	return string(answer)
}

func main() {
	if os.Args[1] == "serve" {
		listener, _ := net.Listen("tcp", ":"+os.Getenv("PORT"))
		grpc.NewServer(grpc.CustomCodec(raw{}), grpc.UnknownServiceHandler(count)).Serve(listener)
	}
	channel, _ := grpc.Dial(os.Args[1], grpc.WithInsecure(), grpc.WithAuthority("shop.example"), grpc.WithCodec(raw{}))
	var calls sync.WaitGroup
	for i := number(4); i > 0; i-- {
		calls.Add(1)
		go func() { fmt.Println(load(channel)); calls.Done() }()
	}
	calls.Wait()
}
