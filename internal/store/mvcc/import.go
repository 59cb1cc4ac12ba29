package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// appendVersion packs a version: key, timestamp and stored value.
func appendVersion(packed []byte, version layout.Entry) []byte {
	header := version.GetHeader()
	packed = varint.Append(varint.AppendBytes(packed, version.Key), version.Timestamp, uint64(len(header)+len(version.Value)))
	return append(append(packed, header...), version.Value...)
}

// decodeVersions returns views of the versions that appendVersion packed.
func decodeVersions(packed []byte) (versions []layout.Entry, ok bool) {
	for input := varint.NewReader(packed); input.Len() > 0; {
		version := disk.Version{Key: input.ReadBytes(), Timestamp: input.ReadUint64(), Value: input.ReadBytes()}
		if input.Err() != nil || !intents.IsValidKey(version.Key) || version.Timestamp == 0 || len(version.Value) == 0 {
			return nil, false
		}
		versions = append(versions, layout.DecodeVersion(version))
	}
	return versions, true
}

// GetImportKind returns the kind with which to log request.
func GetImportKind(request *storepb.ImportRequest) CommandKind {
	if len(request.Extents) > 0 {
		return CommandImportFiles
	}
	return CommandImport
}

func (c *command) importVersions(request *storepb.ImportRequest) *storepb.Outcome {
	versions, refusal := c.checkImport(request)
	if refusal != nil {
		return refusal
	}
	if refusal, isNext := checkImportOrder(findMoveByID(c.group.state, request.Move.Id), request); !isNext {
		return refusal
	}
	c.beginMove(request.Move, request.ViewId)
	if request.IsEndOfView {
		findMoveByID(c.editState(), request.Move.Id).HasWholeView = true
	}
	if request.Sequence != 0 {
		state := findMoveByID(c.editState(), request.Move.Id)
		state.Sequence, state.Digest = request.Sequence, request.Digest
	}
	c.raiseWatermark(&storepb.CollectGarbageRequest{GcWatermark: request.GcWatermark, UnpublishedIndexIds: request.UnpublishedIndexIds})
	c.listExtents(request.Extents)
	for _, version := range versions {
		c.addToDelta(version)
		c.group.intents.RecordVersions(version.Timestamp)
	}
	return nil
}

// checkImport returns the versions of request, or refuses it as stale or malformed.
func (c *command) checkImport(request *storepb.ImportRequest) ([]layout.Entry, *storepb.Outcome) {
	if refusal := cmp.Or(c.checkMove(request.Move, request.Move.GetDestinationGroupId()), checkExtents(request.Extents)); refusal != nil {
		return nil, refusal
	}
	spans := request.Move.Spans
	versions, ok := decodeVersions(request.Versions)
	if !ok || slices.ContainsFunc(versions, func(version layout.Entry) bool { return !ContainsKey(spans, version.Key) }) {
		return nil, refuseInvalid("the imported versions are malformed or outside the spans of the move")
	}
	for _, extent := range request.Extents {
		if !ContainsKey(spans, extent.Start) || bytes.Compare(extent.End, findSpanAtOrAfter(spans, extent.Start).End) > 0 {
			return nil, refuseInvalid("an imported extent is outside the spans of the move")
		}
	}
	return versions, nil
}
