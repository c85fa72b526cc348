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
  - Using it:
      - docs/tutorial.md
      - docs/from-ray.md
      - Placement: docs/placement.md
      - Libraries and tools: docs/libraries.md
      - docs/ray-libraries.md
      - docs/compatibility.md
      - docs/api.md
  - Running it:
      - docs/operating.md
      - docs/backups.md
      - docs/watching.md
      - docs/debugging.md
      - docs/slurm.md
      - docs/kubernetes.md
  - Trusting it:
      - Guarantees: docs/guarantees.md
      - Inputs in a replay: docs/inputs.md
      - docs/checkpoints.md
      - docs/snapshots.md
      - Threads and coroutines: docs/threads.md
      - docs/divergence.md
      - Audit: docs/audit.md
      - docs/fuzzing.md
      - docs/performance.md
      - docs/scale.md
      - docs/climb.md
      - docs/long-runs.md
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
