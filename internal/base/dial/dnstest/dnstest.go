// Package dnstest replaces the resolver of a test binary that imports it by a name server on loopback.
package dnstest

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// Answer is the server's behaviour for a name. The zero value is the failure SERVFAIL.
type Answer struct {
	// IPs holds IPv4 addresses.
	IPs []string
	// IPv6, if set, answers the queries for IPv6 addresses, whatever those for IPv4 get.
	IPv6 string
	// IsNotFound selects the failure NXDOMAIN.
	IsNotFound bool
	Delay      time.Duration
	// Release, if set, also delays each reply until it is closed.
	Release <-chan struct{}
}

// Name is a host name that only this server knows.
type Name struct {
	Host       string
	answer     atomic.Pointer[Answer]
	replyCount atomic.Int64
}

// names maps each rooted host name to its *Name.
var names sync.Map

// NewName returns a name below example.com that no other test uses, since package dial keeps answers for the whole process.
func NewName(answer Answer) *Name {
	name := &Name{Host: strings.ToLower(rand.Text()) + ".example.com"}
	name.SetAnswer(answer)
	names.Store(name.Host+".", name)
	return name
}

// SetAnswer applies to the queries that arrive from now on.
func (n *Name) SetAnswer(answer Answer) { n.answer.Store(&answer) }

// GetReplyCount returns the number of replies to queries for IPv4 addresses.
func (n *Name) GetReplyCount() int64 { return n.replyCount.Load() }

// ReplaceHost returns address, a HOST:PORT, with this name as its host.
func (n *Name) ReplaceHost(address string) string {
	return n.Host + address[strings.LastIndexByte(address, ':'):]
}

// The resolver is replaced before any test runs, because every dial reads net.DefaultResolver without a lock.
func init() {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		panic(err)
	}
	go serveQueries(socket)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", socket.LocalAddr().String())
	}}
}

func serveQueries(socket *net.UDPConn) {
	buffer := make([]byte, 4096)
	for {
		count, sender, err := socket.ReadFromUDP(buffer)
		if err != nil {
			panic(err)
		}
		var query dnsmessage.Message
		if query.Unpack(buffer[:count]) != nil || len(query.Questions) != 1 {
			continue
		}
		go func() {
			reply, err := buildReply(query.ID, query.Questions[0]).Pack()
			if err != nil {
				panic(err)
			}
			_, _ = socket.WriteToUDP(reply, sender)
		}()
	}
}

func buildReply(id uint16, question dnsmessage.Question) *dnsmessage.Message {
	reply := &dnsmessage.Message{
		Header:    dnsmessage.Header{ID: id, Response: true, Authoritative: true, RCode: dnsmessage.RCodeNameError},
		Questions: []dnsmessage.Question{question},
	}
	value, isKnown := names.Load(question.Name.String())
	if !isKnown {
		return reply
	}
	name := value.(*Name)
	answer := name.answer.Load()
	time.Sleep(answer.Delay)
	if answer.Release != nil {
		<-answer.Release
	}
	if len(answer.IPs) > 0 {
		reply.RCode = dnsmessage.RCodeSuccess
	} else if !answer.IsNotFound {
		reply.RCode = dnsmessage.RCodeServerFailure
	}
	if question.Type == dnsmessage.TypeAAAA && answer.IPv6 != "" {
		reply.RCode, reply.Answers = dnsmessage.RCodeSuccess, []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
			Body:   &dnsmessage.AAAAResource{AAAA: netip.MustParseAddr(answer.IPv6).As16()},
		}}
	}
	if question.Type == dnsmessage.TypeA {
		name.replyCount.Add(1)
		for _, ip := range answer.IPs {
			reply.Answers = append(reply.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(ip).As4()},
			})
		}
	}
	return reply
}
