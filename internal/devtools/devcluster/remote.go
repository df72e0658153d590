package devcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	maxControlBodyBytes = 64 << 10
	controlReadTimeout  = 5 * time.Second
)

// controlEndpoint is the contents of control.json. Only a user who can read that file can inject faults.
type controlEndpoint struct {
	Address string `json:"address"`
	Token   string `json:"token"`
}

func (c *Cluster) startControlServer(listener net.Listener) error {
	endpoint := controlEndpoint{listener.Addr().String(), rand.Text()}
	server := &http.Server{ReadHeaderTimeout: controlReadTimeout, Handler: http.HandlerFunc(
		func(writer http.ResponseWriter, request *http.Request) {
			if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+endpoint.Token)) != 1 {
				http.Error(writer, "the token does not belong to the cluster on this port", http.StatusForbidden)
				return
			}
			var arguments []string
			err := json.NewDecoder(io.LimitReader(request.Body, maxControlBodyBytes)).Decode(&arguments)
			if err == nil {
				err = c.InjectFault(arguments...)
			}
			if err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
			}
		})}
	context.AfterFunc(c.ctx, func() { _ = server.Close() })
	c.servers.Go(func() { _ = server.Serve(listener) })
	return writeRuntimeFile(c.options.Directory, controlName, endpoint)
}

// SendFault calls Cluster.InjectFault on the cluster that another process runs in directory.
func SendFault(ctx context.Context, directory string, arguments ...string) error {
	var endpoint controlEndpoint
	if err := readRuntimeFile(directory, controlName, &endpoint); err != nil {
		return err
	}
	body, err := json.Marshal(arguments)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+endpoint.Address+"/fault",
		bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+endpoint.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("the `quorate dev` of %s does not answer: %w", directory, err)
	}
	defer func() { _ = response.Body.Close() }()
	message, err := io.ReadAll(io.LimitReader(response.Body, maxControlBodyBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(string(bytes.TrimSpace(message)))
	}
	return err
}
