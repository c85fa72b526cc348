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
      - Libraries and tools: docs/libraries.md
      - Editing your code: docs/your-code.md
      - Placement: docs/placement.md
      - docs/compatibility.md
      - docs/api.md
  - When something is wrong:
      - docs/troubleshooting.md
      - docs/debugging.md
      - docs/watching.md
  - Running a cluster:
      - docs/operating.md
      - docs/slurm.md
      - docs/kubernetes.md
      - docs/backups.md
  - Recovery in detail:
      - docs/checkpoints.md
      - docs/snapshots.md
      - Inputs in a replay: docs/inputs.md
      - Files and recovery: docs/files.md
      - What native code does: docs/the-net.md
      - Threads and coroutines: docs/threads.md
      - docs/divergence.md
  - Measurements:
      - docs/performance.md
      - docs/scale.md
      - docs/full-size.md
      - docs/climb.md
      - docs/long-runs.md
  - Inside:
      - docs/specification.md
      - Promises: docs/promises.md
      - Audit: docs/audit.md
      - docs/fuzzing.md
      - Stored formats: docs/formats.md
      - ARCHITECTURE.md
      - docs/glossary.md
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
