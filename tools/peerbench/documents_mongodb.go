package main

import (
	"context"
	"errors"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// Reads go to the primary with the default read concern, which is cheaper and weaker than Quorate's linearizable reads.

func (peer *mongoDBPeer) CreateDocumentSchema(ctx context.Context) error {
	_, err := peer.connection.documents.Indexes().CreateMany(ctx, []mongo.IndexModel{
		{Keys: bson.D{{Key: "reference", Value: 1}}, Options: options.Index().SetUnique(true)},
		{Keys: bson.D{{Key: "customer_id", Value: 1}, {Key: "status", Value: 1}}},
		{Keys: bson.D{{Key: "containers.number", Value: 1}}},
	})
	return err
}

// FinishPreload waits until every member has the preload.
func (peer *mongoDBPeer) FinishPreload(ctx context.Context) error { return peer.waitForMembers(ctx) }

func convertToBSON(converted booking) (document bson.Raw, err error) {
	text := append([]byte(`{"_id":"`+converted.key+`",`), converted.text[1:]...)
	err = bson.UnmarshalExtJSON(text, false, &document)
	return document, err
}

func (connection mongoDBConnection) InsertBookings(ctx context.Context, bookings []booking) (err error) {
	documents := make([]bson.Raw, len(bookings))
	for i := range bookings {
		if documents[i], err = convertToBSON(bookings[i]); err != nil {
			return err
		}
	}
	_, err = connection.documents.InsertMany(ctx, documents)
	return err
}

func (connection mongoDBConnection) InsertSailings(ctx context.Context, keys []string) error {
	var documents []bson.M
	for _, key := range keys {
		documents = append(documents, bson.M{"_id": key, "capacity": int64(sailingCapacity)})
	}
	_, err := connection.sailings.InsertMany(ctx, documents)
	return err
}

func updateDocument(ctx context.Context, collection *mongo.Collection, filter, update bson.M) error {
	result, err := collection.UpdateOne(ctx, filter, update)
	if err == nil && result.ModifiedCount != 1 {
		return fmt.Errorf("the update of %v changed %d documents, expected 1", filter, result.ModifiedCount)
	}
	return err
}

// changeCapacity runs changeBooking and adds delta to a sailing in one transaction, which the driver repeats after a write
// conflict. The sailing comes last, which shortens the time in which it conflicts.
func (connection mongoDBConnection) changeCapacity(ctx context.Context, sailing string, delta int64, changeBooking func(context.Context) error) error {
	session, err := connection.documents.Database().Client().StartSession()
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	_, err = session.WithTransaction(ctx, func(ctx context.Context) (any, error) {
		if err := changeBooking(ctx); err != nil {
			return nil, err
		}
		return nil, updateDocument(ctx, connection.sailings,
			bson.M{"_id": sailing, "capacity": bson.M{"$gte": -delta}}, bson.M{"$inc": bson.M{"capacity": delta}})
	}, options.Transaction().SetWriteConcern(connection.concern))
	return err
}

func (connection mongoDBConnection) CreateBooking(ctx context.Context, created booking) error {
	document, err := convertToBSON(created)
	if err != nil {
		return err
	}
	err = connection.changeCapacity(ctx, created.sailing, -created.quantity, func(ctx context.Context) error {
		_, err := connection.documents.InsertOne(ctx, document)
		return err
	})
	if mongo.IsDuplicateKeyError(err) {
		return errDuplicate
	}
	return err
}

func (connection mongoDBConnection) CancelBooking(ctx context.Context, cancelled booking) error {
	return connection.changeCapacity(ctx, cancelled.sailing, cancelled.quantity, func(ctx context.Context) error {
		result, err := connection.documents.DeleteOne(ctx, bson.M{"_id": cancelled.key})
		if err == nil && result.DeletedCount != 1 {
			return errAbsent
		}
		return err
	})
}

func (connection mongoDBConnection) PatchBooking(ctx context.Context, key, status string) error {
	return updateDocument(ctx, connection.documents, bson.M{"_id": key}, bson.M{"$set": bson.M{"status": status}, "$inc": bson.M{"revision": 1}})
}

func (connection mongoDBConnection) GetBooking(ctx context.Context, key string) (row bookingFields, err error) {
	if err = connection.documents.FindOne(ctx, bson.M{"_id": key}).Decode(&row); errors.Is(err, mongo.ErrNoDocuments) {
		return row, errAbsent
	}
	return row, err
}

func (connection mongoDBConnection) findBookings(ctx context.Context, filter bson.M, settings *options.FindOptionsBuilder) (rows []bookingFields, _ error) {
	cursor, err := connection.documents.Find(ctx, filter, settings.SetLimit(queryRowCount))
	if err == nil {
		err = cursor.All(ctx, &rows)
	}
	return rows, err
}

func (connection mongoDBConnection) QueryCustomer(ctx context.Context, customer string) ([]bookingFields, error) {
	return connection.findBookings(ctx, bson.M{"customer_id": customer}, options.Find().SetSort(bson.M{"status": 1}))
}

func (connection mongoDBConnection) QueryContainer(ctx context.Context, number string) ([]bookingFields, error) {
	return connection.findBookings(ctx, bson.M{"containers.number": number}, options.Find())
}

func (connection mongoDBConnection) SumCapacity(ctx context.Context) (int64, error) {
	cursor, err := connection.sailings.Aggregate(ctx, bson.A{bson.M{"$group": bson.M{"_id": nil, "sum": bson.M{"$sum": "$capacity"}}}})
	var results []struct{ Sum int64 }
	if err == nil {
		err = cursor.All(ctx, &results)
	}
	if len(results) != 1 {
		return 0, errors.Join(errors.New("the sum of the sailings has no result"), err)
	}
	return results[0].Sum, err
}
