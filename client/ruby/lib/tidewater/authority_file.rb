# frozen_string_literal: true

module Tidewater
  # The authorities that a client trusts, in a file that may change while it runs.
  class AuthorityFile
    def initialize(file)
      @path = File.expand_path(file)
      @store = read or raise NotDone.new('invalid', "ca_file #{file} cannot be read, or holds no certificate")
    end

    # The file may be half written, so the last good one stands.
    def store = @store = read || @store

    private

    def read
      OpenSSL::X509::Store.new.add_file(@path)
    rescue OpenSSL::X509::StoreError
      nil
    end
  end
end
