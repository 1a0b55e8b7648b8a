/** Stages and morsel descriptors: what the coordinator logs and a worker runs. */
package dev.bobbin.plan.stage;
