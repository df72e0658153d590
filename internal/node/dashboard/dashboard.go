// Package dashboard serves a read-only web page that polls the status and the history. It loads nothing from elsewhere:
// static/uplot holds unchanged files of the npm package uplot, whose version tests/web/package.json pins.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// NewHandler returns the handler of the page and its files. They hold no cluster data, so need no user.
func NewHandler() http.Handler {
	static, _ := fs.Sub(files, "static") // The name is valid.
	fileServer := http.FileServerFS(static)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy",
			"default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'")
		writer.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
