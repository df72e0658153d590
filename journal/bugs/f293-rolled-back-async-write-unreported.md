# F293: the oracle demanded a loss record for a write that no client had a receipt for

**Found by** simulator seed 93329161 at bbe9588a, checker `loss_record`.

**How it showed.** On four data nodes and a witness, the leader returned as a recent image without an `ASYNC` write. The fence lifted without a loss, and no record named the write.

**Wrong guess.** It resembled F91, so the product was suspected.

**Cause.** The oracle. It counted a receipt once the leader had *sent* it. These went to a gateway that was cut off, whose clients got `UNKNOWN`. That was the only recorded gateway, and its report proved that no client had lost a confirmed write.

**Fix.** After an unnoticed rollback, `hasTrace` demands a loss record only if a client has received the receipt. This relaxes a check, so a second model-written review examined it, and the guarantees now say that `LOSSES` covers the writes whose receipts were delivered.

**Test.** `TestWriteWithAnUndeliveredReceiptNeedsNoLossRecord`, which the former oracle rejects.
