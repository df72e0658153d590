// Package httpapi serves the data commands and administrative operations as HTTP/JSON under /v1/, and
// guards the node's whole HTTP address against requests from other web origins.
package httpapi

import (
	_ "embed" // For the OpenAPI document.
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/base/tlsreload"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

//go:embed openapi.json
var openAPIDocument []byte

// Config holds the handler's dependencies.
type Config struct {
	// Service is nil on a witness, and while a data node's files are not open.
	Service *service.Service
	// ExplainOutage returns why a data node has no Service. It is nil on a witness.
	ExplainOutage func() error
	// Fallback serves every path outside /v1/: metrics, health checks and the dashboard.
	Fallback http.Handler
	// AllowedHosts lists the names that the Host header may hold, besides localhost and IP addresses.
	AllowedHosts []string
	// TLS may be nil. The names that its present certificate covers are allowed too.
	TLS *tlsreload.Source
	// ReviewLogin, if set, gets the result of each request's authentication before its body is read, and returns the
	// one to use.
	ReviewLogin func(writer http.ResponseWriter, request *http.Request, user string, err error) error
}

type handler struct {
	config      Config
	mux         *http.ServeMux
	crossOrigin *http.CrossOriginProtection
	// codecSlots bounds the cores that decode or encode large messages.
	codecSlots fairshare.Queue
	bodyTurns  fairshare.Queue
	// encodingBytes is the size of the replies that are not yet encoded.
	encodingBytes atomic.Int64
}

// New returns the root handler of a node's HTTP address.
func New(config Config) http.Handler {
	h := &handler{
		config: config, mux: http.NewServeMux(), crossOrigin: http.NewCrossOriginProtection(),
		codecSlots: fairshare.Queue{SlotCount: max(runtime.GOMAXPROCS(0)/2, 1)},
		bodyTurns:  fairshare.Queue{SlotCount: 1, MinHoldTime: turnInterval},
	}
	for pattern, run := range routes {
		h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			h.serveOperation(writer, request, run)
		})
	}
	h.mux.HandleFunc("GET /v1/openapi.json", func(writer http.ResponseWriter, _ *http.Request) {
		writeBody(writer, http.StatusOK, openAPIDocument)
	})
	return h
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	switch {
	case !h.isAllowedHost(request.Host):
		h.denyRequest(writer, request, api.Errorf(api.CodeNoPerm,
			"host %.255q is not a name of this node: use its IP address or configured name", request.Host))
	case h.isCrossOrigin(request):
		h.denyRequest(writer, request, api.Errorf(api.CodeNoPerm, "cross-origin requests are not allowed"))
	case h.config.Fallback == nil || clientlistener.IsAPIRequest(request):
		h.mux.ServeHTTP(writer, request)
	default:
		h.config.Fallback.ServeHTTP(writer, request)
	}
}

func (h *handler) denyRequest(writer http.ResponseWriter, request *http.Request, denial *api.Error) {
	h.auditDenial(request, denial)
	writeError(writer, denial, "")
}

// auditDenial records a request that has no user, if err denies it.
func (h *handler) auditDenial(request *http.Request, err error) {
	if h.config.Service != nil {
		h.config.Service.AuditDenial(audit.Record{Address: fairshare.ParseAddress(request.RemoteAddr)}, err)
	}
}

// isCrossOrigin also covers a GET of the API, which the library allows. Other sites may link to the dashboard.
func (h *handler) isCrossOrigin(request *http.Request) bool {
	checked := *request
	if clientlistener.IsAPIRequest(request) {
		checked.Method = http.MethodPost
	}
	return h.crossOrigin.Check(&checked) != nil
}

// isAllowedHost defeats DNS rebinding, where a web page's own host name resolves to this node.
func (h *handler) isAllowedHost(hostHeader string) bool {
	name := strings.TrimSuffix((&url.URL{Host: hostHeader}).Hostname(), ".")
	if _, err := netip.ParseAddr(name); err == nil || hostHeader == "" || strings.EqualFold(name, "localhost") {
		return true
	}
	if config := h.config.TLS.GetCredentials().Config; config != nil && config.Certificates[0].Leaf.VerifyHostname(name) == nil {
		return true
	}
	return slices.ContainsFunc(h.config.AllowedHosts, func(allowed string) bool {
		return strings.EqualFold(allowed, name)
	})
}

func (h *handler) serveOperation(writer http.ResponseWriter, request *http.Request, run operation) {
	current, address := exchange{handler: h, request: request}, fairshare.ParseAddress(request.RemoteAddr)
	defer current.endRequest(writer)
	var result any
	err := rejectMisplacedArguments(request)
	if err == nil {
		current.access, err = h.authenticateRequest(request)
	}
	if h.config.ReviewLogin != nil {
		err = h.config.ReviewLogin(writer, request, current.access.GetIdentity().Name, err)
	}
	if err != nil {
		if _, _, hasLogin := request.BasicAuth(); !hasLogin { // The service has recorded a failed login.
			h.auditDenial(request, err)
		}
		err = current.explainEarlyRefusal(err, current.openBody(writer, fairshare.Owner{Address: address}))
	} else {
		current.access.Output = h
		current.access.Address = address
		current.access.Reply = current.access.NewOutputHold(current.abortConnection)
		defer current.access.Reply.Release()
		result, err = current.runWithBody(writer, run)
		err = current.reviewDenial(err)
	}
	if err == nil {
		err = current.writeResult(writer, result)
	}
	if err == nil {
		return
	}
	failure := service.ConvertError(err)
	if failure.Code == api.CodeNoAuth {
		addChallenge(writer, request)
	}
	writeError(writer, failure, current.requestID)
}

// reviewDenial replaces a NOAUTH that may be for a former hash of the request's password.
func (e *exchange) reviewDenial(err error) error {
	if !service.HasCode(err, api.CodeNoAuth) {
		return err
	}
	name, password, hasLogin := e.request.BasicAuth()
	if !hasLogin {
		return err
	}
	reviewed := e.handler.config.Service.ReviewPassword(name, password, service.ConvertError(err))
	if e.requestID != "" {
		return reviewed.ExplainToResender([]byte(e.requestID))
	}
	return reviewed
}

// rejectMisplacedArguments keeps a condition or an option outside the body from being ignored.
func rejectMisplacedArguments(request *http.Request) error {
	switch {
	case request.Method != http.MethodPost:
	case request.URL.RawQuery != "":
		return fmt.Errorf("unexpected query %.64q: send the fields in the JSON body", request.URL.RawQuery)
	case request.Header.Get("If-Match") != "" || request.Header.Get("If-None-Match") != "":
		return errors.New("the headers If-Match and If-None-Match are not supported: use if_version or if_absent")
	}
	return nil
}

// The routes that only call service.Access.RunAdmin.
const (
	statusPattern = "GET /v1/status"
	adminPattern  = "POST /v1/admin/{operation}"
)

func (h *handler) authenticateRequest(request *http.Request) (access service.Access, err error) {
	if h.config.Service == nil && h.config.ExplainOutage != nil {
		return access, api.Errorf(api.CodeRefused, "%v", h.config.ExplainOutage()).WithReason(api.ErrorClosing)
	}
	if h.config.Service == nil {
		return access, api.Errorf(api.CodeRefused, "this node is a witness: send requests to a data node")
	}
	var identity auth.Identity
	if name, password, ok := request.BasicAuth(); ok {
		if identity, err = h.config.Service.Authenticate(request.Context(), name, password); err != nil {
			return access, err
		}
	}
	if request.Pattern == statusPattern || request.Pattern == adminPattern {
		return h.config.Service.GetAdminAccess(identity)
	}
	return h.config.Service.GetAccess(identity)
}
