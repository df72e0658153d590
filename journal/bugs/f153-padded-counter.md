# F153: `ADD` rejected a number with many leading zeros

**Found by** a model-written test of the clients. 0.3.0 has it too.

**How it showed.** `ADD` on `5`, padded with zeros to 201 bytes, gave `CONFLICT reason=not_integer`. At 101 bytes it worked.

**Cause.** `ADD` parses the stored form, and a gateway compresses values from 128 bytes on.

**Fix.** A value that is a counter is never compressed. One that an earlier release has compressed still gives that error, until a `PUT` replaces it.

**Cost.** The zeros are stored. **Test.** `TestStoredFormOfAPaddedNumberIsACounter`.
