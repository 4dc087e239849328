// HTTP services on $PORT, with no tracing: go-services pages|thumbs|journal|signer.
package main

import (
	"compress/gzip"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"fmt"
	"html/template"
	"image"
	"image/jpeg"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"sync"
)

type handler func(out io.Writer, path string) error

// Asks another service for prices, and renders them as a compressed page.
func pages() handler {
	page := template.Must(template.New("").Parse(`{{range .}}<li><a href="/item/{{.}}">{{.}}</a>{{end}}`))
	client := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	packers := sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
	return func(out io.Writer, path string) error {
		answer, err := client.Get("http://" + os.Getenv("PRICES") + path)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		prices, err := io.ReadAll(answer.Body)
		if err != nil || answer.StatusCode != http.StatusOK {
			return fmt.Errorf("prices: %s, %v", answer.Status, err)
		}
		packer := packers.Get().(*gzip.Writer)
		defer packers.Put(packer)
		packer.Reset(out)
		if err := page.Execute(packer, strings.Fields(string(prices))); err != nil {
			return err
		}
		return packer.Close()
	}
}

// Cuts a part out of a large picture, and encodes it.
func thumbs() handler {
	picture := image.NewRGBA(image.Rect(0, 0, 2304, 2304))
	for at := range picture.Pix {
		picture.Pix[at] = byte(at / 37)
	}
	return func(out io.Writer, path string) error {
		hash := sha256.Sum256([]byte(path))
		x, y := 8*int(hash[0]), 8*int(hash[1])
		return jpeg.Encode(out, picture.SubImage(image.Rect(x, y, x+224, y+224)), nil)
	}
}

// Appends to a file, and waits for the disk.
func journal() handler {
	file, err := os.OpenFile("journal", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	return func(_ io.Writer, path string) error {
		if _, err := fmt.Fprintf(file, "%-200s\n", path); err != nil {
			return err
		}
		return file.Sync()
	}
}

// Signs the path.
func signer() handler {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		log.Fatal(err)
	}
	return func(out io.Writer, path string) error {
		hash := sha256.Sum256([]byte(path))
		signature, err := rsa.SignPKCS1v15(nil, key, crypto.SHA256, hash[:])
		if err == nil {
			_, err = out.Write(signature)
		}
		return err
	}
}

func main() {
	services := map[string]func() handler{"pages": pages, "thumbs": thumbs, "journal": journal, "signer": signer}
	handle := services[os.Args[1]]()
	http.HandleFunc("/ready", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/key/", func(out http.ResponseWriter, request *http.Request) {
		var body strings.Builder
		if err := handle(&body, request.URL.Path); err != nil {
			http.Error(out, err.Error(), http.StatusInternalServerError)
			return
		}
		out.Header().Set("Content-Length", fmt.Sprint(body.Len()))
		io.WriteString(out, body.String())
	})
	log.Fatal(http.ListenAndServe(os.Getenv("TAILBOUND_HOST_ADDRESS")+":"+os.Getenv("PORT"), nil))
}
