/** Keeps a row that the plan drops from raising an error: a failing row carries its error until no operator can drop it. */
package dev.bobbin.planner.deferral;
