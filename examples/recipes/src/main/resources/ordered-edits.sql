CREATE TABLE search_index (
  message  text PRIMARY KEY,
  body     text NOT NULL,
  sequence bigint NOT NULL
);
