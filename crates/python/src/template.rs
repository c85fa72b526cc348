//! A remote function, class or method with its options, made once and submitted many times.

#![allow(clippy::too_many_arguments, reason = "these are the options of a remote function or class")]

use pyo3::prelude::*;
use upwell_protocol::{ActorOptions, Demand, ExtraOptions, Flow, Kind, Name, OnDivergence, Tenant, Variables};

use crate::placement::{BundleParts, Constraints, group_spec};
use crate::refs::ObjectRef;
use crate::text::{Amounts, resources_from};

#[pyclass(frozen, module = "upwell._native")]
pub struct Template(pub upwell_client::Template);

#[pymethods]
impl Template {
    #[getter]
    fn digest(&self) -> Vec<u8> {
        self.0.digest(Default::default(), &[]).0.into()
    }

    #[staticmethod]
    fn task(
        label: String,
        code: &ObjectRef,
        fingerprint: &[u8],
        resources: Amounts,
        placement: Option<Constraints>,
        tenant: (u64, u64),
        max_retries: i64,
        on_divergence: Option<&str>,
        deterministic: bool,
        returns: u32,
    ) -> PyResult<Self> {
        let kind = Kind::Task(demand(resources, placement, tenant, max_retries, on_divergence)?);
        Ok(Template(upwell_client::Template::with_code(
            label,
            kind,
            code.0.clone(),
            fingerprint,
            returns,
            deterministic,
        )))
    }

    #[staticmethod]
    fn actor(
        label: String,
        code: &ObjectRef,
        fingerprint: &[u8],
        resources: Amounts,
        placement: Option<Constraints>,
        tenant: (u64, u64),
        max_retries: i64,
        on_divergence: Option<&str>,
        deterministic: bool,
        name: Option<(String, Vec<u8>)>,
        detached: bool,
    ) -> PyResult<Self> {
        let returns = u32::from(name.is_some());
        let name = name.map(|(key, handle)| Name { key, handle: handle.into() });
        let kind = Kind::Actor(
            demand(resources, placement, tenant, max_retries, on_divergence)?,
            Box::new(ActorOptions { name, detached, group: None }),
        );
        Ok(Template(upwell_client::Template::with_code(
            label,
            kind,
            code.0.clone(),
            fingerprint,
            returns,
            deterministic,
        )))
    }

    #[staticmethod]
    fn group(
        strategy: &str,
        bundles: Vec<BundleParts>,
        name: Option<(String, Vec<u8>)>,
        detached: bool,
    ) -> PyResult<Self> {
        let name = name.map(|(key, handle)| Name { key, handle: handle.into() });
        Ok(Template(upwell_client::Template::group(ActorOptions {
            name,
            detached,
            group: Some(group_spec(strategy, bundles)?),
        })))
    }

    #[staticmethod]
    fn call(label: String, actor: &ObjectRef, deterministic: bool, returns: u32) -> Self {
        Template(upwell_client::Template::call(label, actor.0.clone(), returns, deterministic))
    }

    #[pyo3(signature = (
        *, call_options=Vec::new(), is_paced=None, is_concurrent=false, max_restarts=None, max_call_retries=None,
        has_shutdown_hook=false, keeps_no_history=false, saves_every_call=false
    ))]
    fn with_extra_options(
        &self,
        call_options: Vec<u8>,
        is_paced: Option<bool>,
        is_concurrent: bool,
        max_restarts: Option<u32>,
        max_call_retries: Option<i64>,
        has_shutdown_hook: bool,
        keeps_no_history: bool,
        saves_every_call: bool,
    ) -> Self {
        let (call_options, stream) =
            (call_options.into(), is_paced.map(|is_paced| if is_paced { Flow::Paced } else { Flow::Free }));
        let max_call_retries = max_call_retries.map(|limit| u32::try_from(limit).unwrap_or(u32::MAX));
        let extra_options = ExtraOptions {
            call_options,
            stream,
            is_concurrent,
            max_restarts,
            max_call_retries,
            has_shutdown_hook,
            keeps_no_history,
            saves_every_call,
            is_void: false,
        };
        Template(if extra_options == ExtraOptions::default() {
            self.0.clone()
        } else {
            self.0.with_extra_options(extra_options)
        })
    }
}

fn demand(
    resources: Amounts,
    constraints: Option<Constraints>,
    (program, variables): (u64, u64),
    max_retries: i64,
    on_divergence: Option<&str>,
) -> PyResult<Demand> {
    let on_divergence = on_divergence.map(|it| if it == "fail" { OnDivergence::Fail } else { OnDivergence::GoOn });
    let max_retries = u32::try_from(max_retries).unwrap_or(u32::MAX);
    Ok(Demand {
        tenant: Tenant { program, variables: Variables(variables) },
        resources: resources_from(resources),
        max_retries,
        on_divergence,
        ..constraints.unwrap_or_default().into_demand()?
    })
}
