-- The checks are Tidewater's limits. A row that broke one would stop the relay.
CREATE TABLE outbox (
  place   bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  id      uuid NOT NULL DEFAULT gen_random_uuid(),
  type    text NOT NULL CHECK (octet_length(type) BETWEEN 1 AND 128 AND type <> '*'),
  payload text NOT NULL CHECK (octet_length(payload) <= 1048576)
);
