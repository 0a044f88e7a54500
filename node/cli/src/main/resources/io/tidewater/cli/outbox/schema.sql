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
-- It has no key, as places may repeat. Under a publication its rows could otherwise be neither mended nor deleted.
ALTER TABLE tidewater_outbox_invalid REPLICA IDENTITY FULL;

-- Until the cluster keeps receipts: the rows that may have been sent, and the numbers by which the cluster knows them. It has one row.
CREATE TABLE IF NOT EXISTS tidewater_outbox_claim (
  is_only boolean PRIMARY KEY DEFAULT true CHECK (is_only),
  sender bigint NOT NULL DEFAULT 0,
  first_serial bigint NOT NULL DEFAULT 0,
  places bigint[] NOT NULL DEFAULT '{}'
);
INSERT INTO tidewater_outbox_claim DEFAULT VALUES ON CONFLICT DO NOTHING;
ALTER TABLE tidewater_outbox_claim ADD COLUMN IF NOT EXISTS uses_receipts boolean NOT NULL DEFAULT false;

-- A claim would make second jobs of the rows that were sent with receipts. This state ends a relay of release 0.5.0.
CREATE OR REPLACE FUNCTION tidewater_refuse_claim() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'this outbox uses receipts now; upgrade this relay' USING ERRCODE = 'wrong_object_type';
END
$$;
CREATE OR REPLACE TRIGGER refuse_claim BEFORE UPDATE ON tidewater_outbox_claim
FOR EACH ROW WHEN (NEW.uses_receipts AND NEW.places <> '{}') EXECUTE FUNCTION tidewater_refuse_claim();

-- The receipts of deleted rows, which the cluster is yet to release. Whoever could relay before it was added still can.
DO $$
DECLARE
  given record;
BEGIN
  IF to_regclass('tidewater_outbox_receipts') IS NULL THEN
    CREATE TABLE tidewater_outbox_receipts (
      number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
      receipts bytea[] NOT NULL
    ) WITH (vacuum_truncate = false);
    -- Random bytes do not compress.
    ALTER TABLE tidewater_outbox_receipts ALTER receipts SET STORAGE EXTERNAL;
    FOR given IN
      SELECT privilege_type, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END AS holder
      FROM pg_class, aclexplode(coalesce(relacl, acldefault('r', relowner)))
      WHERE oid = 'tidewater_outbox_claim'::regclass
    LOOP
      EXECUTE format('GRANT %s ON tidewater_outbox_receipts TO %s', given.privilege_type, given.holder);
    END LOOP;
  END IF;
END
$$;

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
