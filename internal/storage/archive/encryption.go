package archive

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/encryption"
)

// In an encrypted archive, the body of every object but firstPositionName is an encryption.Envelope around the plain
// body. Its summary is what an Archiver and Prune read instead.

// summarizer is the content of an object that can be encrypted.
type summarizer interface {
	encodeSummary() ([]byte, error)
}

// encryptObject takes the plain object of content, and returns it unchanged unless a has recipients.
func (a *Archive) encryptObject(object []byte, content summarizer) ([]byte, error) {
	if len(a.Recipients) == 0 {
		return object, nil
	}
	summary, err := content.encodeSummary()
	if err != nil {
		return nil, err
	}
	header := append([]byte(magic), encryptedFormatVersion)
	encrypted, err := a.Recipients.AppendEnvelope(header, summary, object[headerBytes:len(object)-checksumBytes])
	return finishObject(encrypted), err
}

// checkRecipients fails unless a.Recipients are those with which the archive was begun.
func (a *Archive) checkRecipients(ctx context.Context) error {
	_, envelope, err := a.readStoredObject(ctx, clusterName)
	if err != nil {
		return err
	}
	if err := a.Recipients.CheckMatch(envelope); err != nil {
		return fmt.Errorf("cannot continue the archive %s: %w; repeat its first options, or start an archive at a new "+
			"location and then take a backup", a, err)
	}
	return nil
}

// parseEnvelope returns nil for a plain object. data has been verified, and has body.
func parseEnvelope(data, body []byte) (*encryption.Envelope, error) {
	if data[len(magic)] != encryptedFormatVersion {
		return nil, nil
	}
	return encryption.ParseEnvelope(body)
}

// clusterClaim is the content of clusterName. Its ciphertext lets a reader test its identities before a long restore.
type clusterClaim string

func (c clusterClaim) encodeSummary() ([]byte, error) { return []byte(c), nil }

// RedactState returns only numbers of state, and its random cluster ID. It lists the fields to keep, so that a new one
// is secret by default.
func RedactState(state *metadata.State) *metadata.State {
	redacted := &metadata.State{
		Version: state.Version, ClusterID: state.ClusterID, ClusterVersion: state.ClusterVersion,
		CatalogChangeCount: state.CatalogChangeCount, LastDictionary: state.LastDictionary,
		Epoch: state.Epoch, NextTable: state.NextTable,
	}
	for _, table := range state.Tables {
		kept := metadata.Table{ID: table.ID}
		for _, dictionary := range table.Dictionaries {
			kept.Dictionaries = append(kept.Dictionaries,
				metadata.Dictionary{ID: dictionary.ID, IsStructure: dictionary.IsStructure})
		}
		redacted.Tables = append(redacted.Tables, kept)
	}
	return redacted
}

// encodeSummary returns a Catalog in JSON. It keeps the members' addresses for Archiver.startDictionarySearch.
func (c *Catalog) encodeSummary() ([]byte, error) {
	summary := Catalog{State: RedactState(c.State), PreviousVersion: c.PreviousVersion}
	for _, member := range c.State.Members {
		summary.State.Members = append(summary.State.Members,
			metadata.Member{Role: member.Role, ClientAddress: member.ClientAddress})
	}
	return json.Marshal(summary)
}

type segmentSummary struct {
	ClusterID      string       `json:"cluster_id"`
	After          api.Position `json:"after"`
	CatalogVersion uint64       `json:"catalog_version"`
	// The remaining fields describe the last frame.
	Last            api.Position `json:"last"`
	UnixMillis      int64        `json:"unix_millis"`
	CatalogSequence uint64       `json:"catalog_sequence"`
}

func (s *Segment) encodeSummary() ([]byte, error) {
	last := &s.Frames[len(s.Frames)-1]
	return json.Marshal(
		segmentSummary{s.ClusterID, s.After, s.CatalogVersion, last.Last(), last.UnixMillis, last.CatalogSequence})
}

// decodeSegmentSummary returns a Segment whose only frame has no data, and ends where the stored segment does.
func decodeSegmentSummary(data []byte) (*Segment, error) {
	var summary segmentSummary
	err := json.Unmarshal(data, &summary)
	segment := newSegment(summary.ClusterID, summary.After)
	segment.CatalogVersion = summary.CatalogVersion
	segment.Frames = []logentry.Frame{{Header: logentry.Header{
		Epoch: summary.Last.Epoch, FirstIndex: summary.After.Index + 1, LastIndex: summary.Last.Index,
		UnixMillis: summary.UnixMillis, CatalogSequence: summary.CatalogSequence,
	}}}
	return segment, err
}
