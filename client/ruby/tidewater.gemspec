# frozen_string_literal: true

Gem::Specification.new do |spec|
  spec.name = 'tidewater'
  spec.version = '0.5.0'
  spec.summary = 'Enqueue and run Tidewater jobs over HTTP, by themselves or through Active Job'
  spec.authors = ['The Tidewater project']
  spec.license = 'Apache-2.0'
  spec.required_ruby_version = '>= 3.1'
  spec.files = Dir.glob(['lib/**/*.rb', 'sig/*.rbs', 'LICENSE'], base: __dir__)
end
