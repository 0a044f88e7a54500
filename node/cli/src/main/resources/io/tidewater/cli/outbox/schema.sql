-- What `tidewater outbox init` makes. Running it again changes no rows.

CREATE TABLE IF NOT EXISTS tidewater_outbox (
  place bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  added_at timestamptz NOT NULL DEFAULT clock_timestamp(),
  -- These two let the relay choose rows without reading their payloads.
  queue text NOT NULL,
  bytes integer NOT NULL,
  job jsonb NOT NULL
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, autovacuum_vacuum_cost_delay = 0,
  -- Giving back empty pages would lock out the application's inserts.
  vacuum_truncate = false);

CREATE TABLE IF NOT EXISTS tidewater_outbox_invalid (
  place bigint NOT NULL,
  added_at timestamptz NOT NULL,
  job jsonb NOT NULL,
  reason text NOT NULL
);

-- The rows that may have been sent, and the numbers by which the cluster knows them. It has one row.
CREATE TABLE IF NOT EXISTS tidewater_outbox_claim (
  is_only boolean PRIMARY KEY DEFAULT true CHECK (is_only),
  sender bigint NOT NULL DEFAULT 0,
  first_serial bigint NOT NULL DEFAULT 0,
  places bigint[] NOT NULL DEFAULT '{}'
);
INSERT INTO tidewater_outbox_claim DEFAULT VALUES ON CONFLICT DO NOTHING;

-- Gives the job's ID, or null for a part of a batch, whose ID is made from its number.
CREATE OR REPLACE FUNCTION tidewater_enqueue(job jsonb) RETURNS text
LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
BEGIN
  IF jsonb_typeof(job) = 'object' AND job ->> 'id' IS NULL AND job ->> 'batch' IS NULL THEN
    job := job || jsonb_build_object('id', gen_random_uuid());
  END IF;
  -- The conversion refuses text that has no UTF-8 form. No relay could read such a row, or get past it.
  INSERT INTO tidewater_outbox (queue, bytes, job)
  VALUES (coalesce(job ->> 'queue', 'default'), octet_length(convert_to(job::text, 'UTF8')), job);
  RETURN job ->> 'id';
END
$$;
