package auth

import (
	"context"
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// A node runs ADMIN and CHANGES with requests of its own, which use internal tables or other users' request IDs. The
// command's context holds its api.Author, so that each of those requests takes it to the write leader.

type authorKey struct{}

// WithAuthor returns the context of a command of identity, which needs no right so far.
func WithAuthor(ctx context.Context, identity Identity) context.Context {
	return context.WithValue(ctx, authorKey{}, &api.Author{Name: identity.Name, Credential: identity.GetCredential()})
}

// WithRight returns a context whose author needs right on table. It returns ctx if that has no author.
func WithRight(ctx context.Context, right Right, table string) context.Context {
	author := GetAuthor(ctx)
	if author == nil {
		return ctx
	}
	return context.WithValue(ctx, authorKey{}, &api.Author{
		Name: author.Name, Credential: author.Credential, Right: uint8(right), Table: table,
	})
}

// WithoutAuthor returns a context for requests that the node makes for itself.
func WithoutAuthor(ctx context.Context) context.Context {
	return context.WithValue(ctx, authorKey{}, nil)
}

// GetAuthor returns nil unless ctx belongs to a client's command.
func GetAuthor(ctx context.Context) *api.Author {
	author, _ := ctx.Value(authorKey{}).(*api.Author)
	return author
}

// CheckAuthor checks that author, unless it is nil, has its password and its right in state.
func CheckAuthor(state *metadata.State, author *api.Author) *api.Error {
	switch {
	case author == nil || (author.Credential == anonymousCredential && len(state.Users) == 0):
		return nil
	case !hasCredential(state.FindUser(author.Name), author.Credential):
		return errAuthenticationRequired
	case author.Right == uint8(None):
		return nil
	}
	err, _ := errors.AsType[*api.Error](Authorize(state, author.Name, min(Right(author.Right), Admin), author.Table))
	return err
}
