site_name: Upwell
# `make site` copies the repository there, so that links mean the same on the site as in the source.
docs_dir: build/pages
site_dir: build/site
use_directory_urls: false

theme:
  name: material
  font: false
  features: [navigation.sections, content.code.copy]

nav:
  - Upwell: README.md
  - Starting:
      - docs/tutorial.md
      - docs/concepts.md
      - docs/from-ray.md
      - docs/recovery.md
      - Guarantees: docs/guarantees.md
      - docs/known-issues.md
      - CHANGELOG.md
  - Writing programs:
      - docs/ray-libraries.md
      - docs/libraries.md
      - Editing your code: docs/your-code.md
      - docs/placement.md
      - docs/environments.md
      - docs/api.md
  - When something is wrong:
      - docs/troubleshooting.md
      - docs/debugging.md
      - docs/watching.md
  - Running a cluster:
      - docs/operating.md
      - docs/jobs.md
      - docs/slurm.md
      - docs/kubernetes.md
  - Recovery in detail:
      - docs/checkpoints.md
      - docs/replay.md
      - docs/files.md
  - Measurements:
      - docs/performance.md
      - docs/scale.md
  - Inside:
      - ARCHITECTURE.md
      - docs/specification.md
      - docs/testing.md
      - Stored formats: crates/protocol/FORMATS.md
      - journal/README.md

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc: {permalink: true}

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            docstring_options: {warnings: false}
            filters: ["!^_"]
            members_order: source
            group_by_category: false
            separate_signature: true
            show_if_no_docstring: true
            show_root_heading: true
            show_source: false

not_in_nav: "*.md"
validation:
  links: {anchors: warn}
