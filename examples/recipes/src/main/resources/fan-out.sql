CREATE TABLE deliveries (
  post   text,
  member text,
  done   boolean NOT NULL DEFAULT false,
  PRIMARY KEY (post, member)
);
CREATE INDEX ON deliveries (post) WHERE NOT done;
